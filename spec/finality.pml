/* A verdict of *lost* is final (R11), although an owner may be moving the block, and nodes with and
   without a slot may be rebuilding it.

   One fragment is enough here. Slot 0 has it and may lose it, slot 1 is to get one, and the node of
   slot 2 only reads. The mark is one register, as session.pml shows it to be. */

#define N 3
bool has[N];
bool busy[N];
byte rebuilds[N];
bool ticket;  /* Slot 1's. */

/* The mark. */
bool compacting, moved, deposed;

bool called_lost;

proctype Owner() {
  bool has_read;
#ifdef BUG_READS_BEFORE_ANNOUNCING
  has_read = has[0];
  compacting = !deposed;
#else
  compacting = !deposed;
  has_read = has[0];
#endif
  moved = has_read && !deposed;
  compacting = false
}

proctype Heir() {
  atomic { deposed = true; compacting = false }
}

proctype Insider() {
  bool has_read;
  busy[2] = true;
  has_read = has[0];
  if :: has_read -> atomic { has[1] = true; rebuilds[1]++ } :: else fi;
  atomic { busy[2] = false; rebuilds[2] = has_read }
}

proctype Outsider() {
  bool has_read;
  ticket = true;
  has_read = has[0];
  atomic {
#ifndef BUG_OFFER_NEEDS_NO_TICKET
    has_read = has_read && ticket;
#endif
    if :: has_read -> has[1] = true; rebuilds[1]++ :: else fi
  };
  ticket = false
}

proctype Failure() { has[0] = false }

proctype Expiry() { ticket = false }

proctype Reader() {
  byte round, n, first[N];
  for (round : 0 .. 1) {
    for (n : 0 .. N - 1) {
      /* Answers come in any order, and this one is the worst: 1, 2, 0. */
      atomic {
        byte slot = (n + 1) % N;
        if :: has[slot] || busy[slot] || (slot == 1 && ticket) -> goto unproven :: else fi;
#ifndef BUG_ENDED_REBUILDS_DO_NOT_COUNT
        if :: round == 1 && first[slot] != rebuilds[slot] -> goto unproven :: else fi;
#endif
        first[slot] = rebuilds[slot]
      }
    }
  };
  called_lost = !compacting && !moved;
unproven:
  skip
}

init {
  atomic {
    has[0] = true;
    run Owner(); run Heir(); run Insider(); run Outsider(); run Failure(); run Expiry(); run Reader()
  };
  _nr_pr == 1 -> assert(!(called_lost && (moved || has[0] || has[1])))
}
