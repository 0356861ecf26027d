/* R13 for one slot and one record. Unless the other slots have enough intact fragments, this slot's
   must not be lost. Nodes fall silent and return at any time, with their memory. Stewards
   name new nodes for the slot, copy the fragment, and take nodes out of the slot's two places. */

#define NODES 3
#define NONE 0
#define GOOD 1
#define CORRUPT 2
byte fragment[NODES];
byte others;  /* What the other slots have. If CORRUPT, they only seem to have enough. */

/* The manifest. A node that is not named may free its fragment at once. */
#define UNNAMED 0
#define ACTIVE 1  /* The holder or the incoming one. */
#define PARKED 2
byte role[NODES];
byte revision;
#define CHANGES 6
#define active ((role[0] == ACTIVE) + (role[1] == ACTIVE) + (role[2] == ACTIVE))
#define is_kept(n) (role[n] != UNNAMED && fragment[n] == GOOD)

#ifdef BUG_LISTING_DOES_NOT_VERIFY
#define lists(n) (fragment[n] != NONE)
#else
#define lists(n) (fragment[n] == GOOD)
#endif

#ifdef BUG_OTHERS_ARE_NOT_VERIFIED
#define others_suffice (others != NONE)
#else
#define others_suffice (others == GOOD)
#endif

/* Any node may be silent for any one listing. Parked nodes are not asked. */
inline list(n) {
  atomic {
    if
    :: role[n] == ACTIVE -> answered = answered | (1 << n); found = found | (lists(n) << n)
    :: true
    fi
  }
}

inline swap(to) {
  role[x] = to;
  revision++;
  if
  :: to == UNNAMED -> fragment[x] = NONE
  :: else
  fi;
  assert(others == GOOD || is_kept(0) || is_kept(1) || is_kept(2))
}

proctype Steward() {
  byte seen, answered, found, x;
  do
  :: atomic { revision < CHANGES -> seen = revision; answered = 0; found = 0 };
     list(0); list(1); list(2);
     atomic {
       if :: x = 0 :: x = 1 :: x = 2 fi;
       if
       :: revision != seen
       :: revision == seen && role[x] != ACTIVE && active < 2 -> swap(ACTIVE)  /* Or a recall. */
       :: revision == seen && role[x] == ACTIVE && (is_kept(0) || is_kept(1) || is_kept(2)) -> fragment[x] = GOOD
       :: revision == seen && role[x] != UNNAMED && (found & ~(1 << x)) -> swap(UNNAMED)
       :: revision == seen && role[x] != UNNAMED && others_suffice -> swap(UNNAMED)
       :: revision == seen && role[x] == ACTIVE && active == 2 && !(answered & (1 << x)) ->
#ifdef BUG_SILENT_NODE_IS_DROPPED
          swap(UNNAMED)
#else
          swap(PARKED)
#endif
       :: true
       fi;
       x = 0; seen = 0; answered = 0; found = 0
     }
  od
}

init {
  atomic {
    role[0] = ACTIVE; role[1] = ACTIVE;
    fragment[0] = GOOD;
    if :: fragment[1] = CORRUPT :: true fi;
    if :: others = GOOD :: others = CORRUPT :: true fi;
    run Steward(); run Steward()
  }
}
