/* Readers that may not write (R24). An owner proposes marks of length 1 and 2 under ballot 1, and a
 * resumer takes ballot 2. Marks reach the slots one by one, or never.
 *
 * Two readers may trust a mark that a majority hold, and may ask a node whenever they like, naming any
 * mark. The node reads the slots itself, and writes back what it finds.
 *
 * No slot ever has a mark that no owner proposed. A reader sees all that was acknowledged or read before
 * it began, and nothing that the resumer then goes without. */
#define SLOTS 3
#define MAJORITY 2
#define BIT(n) (1 << (n))
#define COUNT(m) ((m & 1) + (m >> 1 & 1) + (m >> 2 & 1))
/* Marks are ordered as these numbers are. */
#define MARK(ballot, length) ((ballot) * 4 + (length))
#define BALLOT(m) ((m) / 4)
#define LENGTH(m) ((m) % 4)

byte promised[SLOTS], mark[SLOTS];
short proposed = 1;  /* A set of marks, with the empty one. */
byte known;          /* The highest mark that anybody was told of. */
byte adopted = 255;  /* The length that the resumer has found, once its mark is chosen. */
hidden byte i;

inline choose_a_majority(q) { if :: q = 3 :: q = 5 :: q = 6 :: q = 7 fi }

inline peek(q, highest, holding) {
  highest = 0; holding = 0;
  for (i : 0 .. SLOTS - 1) { if :: (q & BIT(i)) && mark[i] > highest -> highest = mark[i] :: else fi }
  for (i : 0 .. SLOTS - 1) { if :: (q & BIT(i)) && mark[i] == highest -> holding++ :: else fi }
}

inline offer(slot, m, acks) {
  !(acks & BIT(slot)) && BALLOT(m) >= promised[slot] ->
  assert(proposed & BIT(m));
  promised[slot] = BALLOT(m);
  if :: m > mark[slot] -> mark[slot] = m :: else fi;
  acks = acks | BIT(slot)
}

/* It may block for ever, as a proposer that is outbid or dies. */
inline accept_round(m, acks) {
  acks = 0;
  do
  :: atomic { COUNT(acks) < MAJORITY -> if :: offer(0, m, acks) :: offer(1, m, acks) :: offer(2, m, acks) :: else -> goto end_outbid fi }
  :: COUNT(acks) >= MAJORITY -> break
  od
}

inline tell(m) {
  assert(BALLOT(m) == 2 || LENGTH(m) <= adopted);
  if :: m > known -> known = m :: else fi
}

active proctype owner() {
  byte length, acks;
  for (length : 1 .. 2) {
    proposed = proposed | BIT(MARK(1, length));
    accept_round(MARK(1, length), acks);
    atomic { tell(MARK(1, length)) }
  }
end_outbid: skip
}

active proctype resumer() {
  byte q, highest, holding, acks;
  atomic {
    choose_a_majority(q);
    for (i : 0 .. SLOTS - 1) { if :: q & BIT(i) -> promised[i] = 2 :: else fi }
    peek(q, highest, holding);
    highest = MARK(2, LENGTH(highest));
    proposed = proposed | BIT(highest);
    q = 0; holding = 0
  }
  accept_round(highest, acks);
  atomic {
    adopted = LENGTH(highest);
    assert(LENGTH(known) <= adopted);
    tell(highest)
  }
end_outbid: skip
}

active [2] proctype reader() {
  byte q, highest, holding, acks, owed;
  atomic { owed = known; choose_a_majority(q); peek(q, highest, holding); q = 0 }
  if
#ifdef BUG_A_READER_TRUSTS_THE_HIGHEST_MARK
  :: true
#endif
  :: holding >= MAJORITY
  :: atomic {  /* The node. */
       choose_a_majority(q); peek(q, highest, holding); q = 0;
#ifdef BUG_THE_NODE_TAKES_THE_READERS_MARK
       if :: highest = MARK(1, 3); holding = 0 :: skip fi
#endif
     }
#ifndef BUG_THE_NODE_WRITES_NOTHING_BACK
     if :: holding < MAJORITY -> holding = 0; accept_round(highest, acks) :: else fi
#endif
  fi;
  atomic { assert(highest >= owed); tell(highest); highest = 0; holding = 0; acks = 0; owed = 0 }
end_outbid: skip
}
