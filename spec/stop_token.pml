/* R4's clean stop. One node stops, crashes and starts again, from its own arena or from a copy taken
   at any earlier time. A swap that it has sent to etcd may land at any later time, or never. */

#ifndef STARTS
#define STARTS 3
#endif

/* The arena. `votes` stands for all that the node has promised and accepted. */
byte votes, token, stopped_as;
byte copy_votes, copy_token, copy_stopped_as;

/* The node's key in etcd. */
#define left(t)  (2 * (t))
#define spent(t) (2 * (t) + 1)
byte value, revision;

/* A swap on its way. With hedging there can be a second copy, so it stays after it has landed. */
byte late_value, late_compare;

byte votes_of[STARTS + 1];  /* For the assertion: the most that each incarnation has answered for. */

#ifdef BUG_SWAP_WITHOUT_COMPARE
#define compares(seen) true
#else
#define compares(seen) (revision == (seen))
#endif

/* Lands at once, or the process gives up on it or dies. */
inline swap(new_value) {
  if
  :: late_value = new_value; late_compare = seen
  :: true
  fi;
  if
  :: compares(seen) -> value = new_value; revision++; applied = true
  :: applied = false
  fi;
  seen = 0
}

active proctype Node() {
  byte life, incarnation, seen;
  bool applied;
  do
  :: life < STARTS ->
       atomic {
         life++;
         incarnation = life;
         if
         :: votes = copy_votes; token = copy_token; stopped_as = copy_stopped_as
         :: true
         fi
       };
       if
#if defined(BUG_ARENA_TOKEN_SUFFICES)
       :: token -> incarnation = stopped_as
#elif defined(BUG_SERVES_BEFORE_SPENDING)
       :: token && value == left(token) -> incarnation = stopped_as
#elif defined(BUG_SPENT_TAKEN_FOR_OWN)
       :: token && value == spent(token) -> incarnation = stopped_as
#endif
       :: atomic { token && value == left(token) -> seen = revision };
          atomic { swap(spent(token)); incarnation = (applied -> stopped_as : life) }
       :: true
       fi;
       if
       :: token = 0;
          atomic {
            /* An incarnation never forgets what it has answered. */
            assert(incarnation == life || votes == votes_of[incarnation]);
            if :: votes = life :: true fi;
            votes_of[incarnation] = votes
          };
          if
          :: atomic { token = life; stopped_as = incarnation };
             seen = revision;
             atomic { swap(left(token)) }
          :: true  /* It crashes. */
          fi
       :: true  /* It crashes before it serves. */
       fi
  od
}

active proctype Outside() {
  do
  :: d_step { copy_votes = votes; copy_token = token; copy_stopped_as = stopped_as }
  :: d_step { late_value && value != late_value && compares(late_compare) -> value = late_value; revision++ }
  od
}
