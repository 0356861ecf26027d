/* R4. One node changes its arena, is killed between any two stores, and starts again. While it is down,
   its arena may be put back to a copy from any earlier time, or lose an entry, and its witness may vanish.

   The arena is a set of two entries, as two bits, which stand for all that the node has promised and
   accepted. It is its own digest: the model leaves out collisions. */

#ifndef STARTS
#define STARTS 4
#endif

byte arena, copy;
byte incarnation, digest, next_digest;  /* The witness. Incarnation 0 is none. */

/* For the assertion: the arena as it was when each incarnation last answered, and the entry that it
   has been changing since. Nobody was told of that change, so it may have happened or not. */
bool has_answered[STARTS + 1];
byte answered[STARTS + 1], changing[STARTS + 1];

#if defined(BUG_ANY_ARENA_WILL_DO)
#define matches true
#elif defined(BUG_ONLY_THE_FINISHED_DIGEST_MATCHES)
#define matches (arena == digest)
#else
#define matches (arena == digest || arena == next_digest)
#endif

/* One store to memory, unless the process is killed first. */
#define step(what) if :: what :: goto down fi

inline answer() {
  d_step {
    /* An incarnation never forgets what it has answered. */
    assert(!has_answered[incarnation] ||
           (arena | changing[incarnation]) == (answered[incarnation] | changing[incarnation]));
    has_answered[incarnation] = true; answered[incarnation] = arena; changing[incarnation] = 0
  }
}

active proctype Node() {
  byte life, entry;
  bool intact;  /* Nothing but a crash has happened since a start was completed. */
down:
  atomic {
    entry = 0;
    if
    :: life == STARTS -> goto over
    :: else -> life++
    fi;
    if
    :: arena = copy; intact = false
    :: arena = arena & 1; intact = false
    :: incarnation = 0; digest = 0; next_digest = 0; intact = false
    :: true
    fi
  };
  if
  :: incarnation && matches
  :: else ->
       assert(!intact);  /* A crash alone never costs a node its votes. */
#ifdef BUG_DIGEST_BEFORE_INCARNATION
       step(digest = arena);
#endif
       step(incarnation = life)
  fi;
#ifndef BUG_START_LEAVES_TWO_DIGESTS
  step(digest = arena);
  step(next_digest = arena);
#else
  if :: !matches -> digest = arena; next_digest = arena :: else fi;
#endif
  intact = true;
  do
  :: answer();
     atomic { if :: entry = 1 :: entry = 2 fi; changing[incarnation] = entry };
#ifndef BUG_ARENA_BEFORE_WITNESS
     step(next_digest = arena ^ entry);
     step(arena = arena ^ entry);
#else
     step(arena = arena ^ entry);
     step(next_digest = arena);
#endif
#ifdef BUG_ANSWERS_BEFORE_THE_WITNESS_KNOWS
     answer();
#endif
     step(digest = arena)
  :: goto down
  od;
over:
  skip
}

active proctype Backup() {
end:
  do
  :: copy = arena
  od
}
