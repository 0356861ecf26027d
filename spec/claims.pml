/* Conditional resumes (R22). The session has generation 1. Claimants 0 and 1 want that, claimant 2
 * wants generation 2, and the old owner may take a new ballot. Promises and looks are one step over
 * any quorum, and marks reach the slots one by one, or never.
 *
 * With COLD, the power fails once and one disk goes back to its first state. Every later vote is
 * cold, and a round then needs all slots but one.
 *
 * No two win one generation. A call that was refused never has the session, not even later, and what
 * it is told is a generation that somebody really has had. */
#ifndef SLOTS
#define SLOTS 3
#endif
#ifndef CLAIMANTS
#define CLAIMANTS 3
#endif
#ifndef BALLOTS
#define BALLOTS 4
#endif
#define MAJORITY (SLOTS / 2 + 1)
#ifdef BUG_COLD_VOTES_COUNT_AS_WARM
#define QUORUM MAJORITY
#else
#define QUORUM (cold -> SLOTS - 1 : MAJORITY)
#endif
#define OLD_OWNER CLAIMANTS
#define WANTS(p) (p == 2 -> 2 : 1)
#define BIT(n) (1 << (n))
#define COUNT(m) ((m & 1) + (m >> 1 & 1) + (m >> 2 & 1) + (m >> 3 & 1) + (m >> 4 & 1))
/* A mark is the set of its winners, since nobody else changes the generation. */
#define GENERATION(w) (1 + COUNT(w))
#define IS_LAST(p, w) ((w & BIT(p)) && GENERATION(w) == WANTS(p) + 1)

byte promised[SLOTS], accepted[SLOTS];  /* Ballots. */
byte mark_of[BALLOTS + 1];
byte ballots;
byte writing[CLAIMANTS + 1], acks[CLAIMANTS + 1];
byte wrote_itself[CLAIMANTS + 1];       /* Under this ballot. */
byte won, refused;                      /* Sets of claimants. */
byte shown;                             /* The latest mark that anybody was told of. */
bool cold;
hidden byte i, highest, holding, w;

inline tally(q) {
  highest = 0; holding = 0;
  for (i : 0 .. SLOTS - 1) {
    if :: (q & BIT(i)) && accepted[i] > highest -> highest = accepted[i] :: else fi
  }
  for (i : 0 .. SLOTS - 1) {
    if :: (q & BIT(i)) && accepted[i] == highest -> holding++ :: else fi
  }
}

inline tell(m) {
  assert((m & shown) == m || (m & shown) == shown);  /* There is one line of owners. */
  shown = shown | m;
  assert((shown & refused) == 0)
}

inline conclude(p, m) {
  if
#ifdef BUG_AN_OVERTAKEN_WINNER_IS_REFUSED
  :: IS_LAST(p, m) -> won = won | BIT(p)
#elif defined(BUG_A_WINNER_FORGETS_ITS_MARK)
  :: (m & BIT(p)) && writing[p] == wrote_itself[p] -> won = won | BIT(p)
#else
  :: m & BIT(p) -> won = won | BIT(p)
#endif
  :: else -> refused = refused | BIT(p)
  fi;
  assert((won & 3) != 3);
  tell(m);
  writing[p] = 0; acks[p] = 0; wrote_itself[p] = 0
}

#define IS_RUNNING(p) (((won | refused) & BIT(p)) == 0)
#define MAY_TAKE(p, m) (IS_LAST(p, m) || GENERATION(m) == WANTS(p))

inline look(p, q) {
  tally(q); w = mark_of[highest];
  if
  :: p == OLD_OWNER && holding >= QUORUM -> tell(w)
#ifdef BUG_A_CONFLICT_NEEDS_NO_CHOSEN_MARK
  :: p != OLD_OWNER && !MAY_TAKE(p, w) && highest >= wrote_itself[p] -> conclude(p, w)
#elif defined(BUG_A_CLAIM_IS_REFUSED_BELOW_ITS_OWN_MARK)
  :: p != OLD_OWNER && !MAY_TAKE(p, w) && holding >= QUORUM -> conclude(p, w)
#else
  :: p != OLD_OWNER && !MAY_TAKE(p, w) && holding >= QUORUM && highest >= wrote_itself[p] ->
     conclude(p, w)
#endif
  :: else
  fi
}

inline take_ballot(p, q) {
  ballots++;
  for (i : 0 .. SLOTS - 1) { if :: q & BIT(i) -> promised[i] = ballots :: else fi }
  tally(q); w = mark_of[highest];
  if
#ifdef BUG_ONLY_THE_LOOK_CHECKS_THE_CONDITION
  :: p != OLD_OWNER ->
#else
  :: p != OLD_OWNER && MAY_TAKE(p, w) ->
#endif
     w = w | BIT(p); wrote_itself[p] = ballots
  :: else
  fi;
  mark_of[ballots] = w; writing[p] = ballots; acks[p] = 0
}

inline accept(p, s) {
  promised[s] = writing[p]; accepted[s] = writing[p]; acks[p] = acks[p] | BIT(s);
  if
  :: COUNT(acks[p]) >= QUORUM ->
     w = mark_of[writing[p]];
     if :: p == OLD_OWNER -> tell(w); writing[p] = 0; acks[p] = 0 :: else -> conclude(p, w) fi
  :: else
  fi
}

active proctype World() {
  byte p, n;
end:
  do
  :: atomic {
       select (p : 0 .. CLAIMANTS);
       if
       :: IS_RUNNING(p) -> select (n : 0 .. 31);
          if
          :: n < BIT(SLOTS) && COUNT(n) == QUORUM -> d_step { look(p, n) }
          :: n < BIT(SLOTS) && COUNT(n) == QUORUM && ballots < BALLOTS -> d_step { take_ballot(p, n) }
          :: n < SLOTS && writing[p] > 0 && writing[p] >= promised[n] -> d_step { accept(p, n) }
          :: else
          fi
       :: else
       fi;
       p = 0; n = 0
     }
#ifdef COLD
  :: d_step { !cold -> cold = true; promised[0] = 0; accepted[0] = 0 }
#endif
  od
}
