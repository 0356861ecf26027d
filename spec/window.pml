/* R2 for one block at the edge of the critical window. It is critical while the session is short,
   and bulk once an append has made it long. No record says so: stewards go by the length in a mark.
   The first slots, which bulk blocks use too, are left out. Of the EXTRA others it needs all. */

#define EXTRA 2
#ifndef WRITES
#define WRITES 3
#endif

bool is_long = true;  /* In the last mark that was chosen. */
byte length;          /* Of the log, in that mark. */
bool proposed;        /* An append is in one slot's mark, and may never be chosen. */

bool has[EXTRA];
byte stamp[EXTRA];
bool is_protected;    /* The owner has been told so, and has not appended since. */
#define check_parity assert(!is_protected || (has[0] && has[1]))

/* What each steward would answer: the length of the log at which it found the window whole. */
byte found_whole_at;

/* Truncates, and waits for a steward or gives up. It may then append, and die while it does. */
proctype Owner() {
  do
  :: atomic { is_long && length < WRITES -> is_long = false; length++ };
     if
#ifdef BUG_ANY_VERDICT_WILL_DO
     :: atomic { found_whole_at > 0 -> is_protected = true; check_parity }
#else
     :: atomic { found_whole_at >= length -> is_protected = true; check_parity }
#endif
     :: true
     fi
  :: atomic { !is_long && length < WRITES -> proposed = true };
     if
     :: atomic { proposed = false; is_long = true; length++; is_protected = false }
     :: proposed = false  /* The next owner's majority did not have it. */
     fi
  od
}

/* One pass: it finds a chosen mark, lists the slots, and then adds parity or trims it. Any number of
   stewards may be at work, and each step may come arbitrarily late. */
proctype Pass() {
  bool was_long;
  byte seen, found;
  atomic { was_long = is_long; seen = length };
#ifdef BUG_LENGTH_CHECKED_BEFORE_THE_STAMP
  !was_long || is_long;
#endif
#ifdef BUG_VERDICT_LEAVES_NO_STAMP
#define list(s) atomic { stamp[s] = (was_long -> _pid : stamp[s]); found = found + has[s] }
#else
#define list(s) atomic { stamp[s] = _pid; found = found + has[s] }
#endif
  list(0);
  list(1);
  if
  :: atomic { !was_long && found == EXTRA -> found_whole_at = seen; seen = 0; found = 0 }
  :: atomic { !was_long && found < EXTRA -> seen = 0; found = 0 }; has[0] = true; has[1] = true
  :: atomic { was_long -> seen = 0; found = 0 };
#if defined(BUG_TRIM_TRUSTS_ONE_SLOT)
     is_long || proposed;
#elif !defined(BUG_TRIM_IGNORES_THE_LENGTH) && !defined(BUG_LENGTH_CHECKED_BEFORE_THE_STAMP)
     is_long;  /* A mark that is chosen after the stamps is no shorter than the one it planned with. */
#endif
#define trim(s) atomic { if :: stamp[s] == _pid -> has[s] = false; check_parity :: else fi }
     trim(0);
     trim(1)
  fi
}

init {
  atomic {
    if :: has[0] = true :: true fi;
    if :: has[1] = true :: true fi;
    run Owner(); run Pass(); run Pass(); run Pass()
  }
}
