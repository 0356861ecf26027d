/* R8's recovery of a session whose open extent has lost its majority, without force. The manifest's
   open extent is 0. The old owner and a steward may reserve the successors 1 and 2 and roll into
   either, while etcd has not recorded the roll. The manifest has room for no more. A recovery may
   open a new extent, which it does not reserve. That is extent 3, or 4 for a second recovery.

   Extent 0 has slots, because a recovery may find a closed mark that was never chosen, or miss one
   that was. In the successors a majority's accepts are one step: session.pml has the rounds. */

#define W 3
#define bit_of(x) (1 << (x))

/* Extent 0. A slot that has lost its vote may still remember its mark. */
bool lost[W];
byte promised[W];
byte length[W];
byte successor[W];  /* Of a closed mark. The higher ballot, the steward's, has the higher one. */
#define has_majority (lost[0] + lost[1] + lost[2] <= W / 2)

/* The successors. */
byte shut;  /* Those that a recovery has closed, or in which a resumer has taken over. */

/* The manifest. */
byte reserved;
byte open;
byte sealed_length;
bool names_old_owner = true;

byte chosen;        /* The successor in the final mark of extent 0, once a majority hold one. */
byte acknowledged;  /* The old owner's writes. */
bool resumed;       /* A resume has returned. */

/* A round may be given up at any point. Slots that it has counted may lose their votes meanwhile. */
#define may_accept(s) (!(heard & bit_of(s)) && !lost[s] && promised[s] <= ballot)
inline accept_at(s) {
  d_step {
    may_accept(s) -> heard = heard | bit_of(s);
    promised[s] = ballot; length[s] = my_length; successor[s] = my_successor
  }
}
#define heard_majority (heard != 0 && heard != 1 && heard != 2 && heard != 4)
inline accept_round() {
  heard = 0;
  do :: accept_at(0) :: accept_at(1) :: accept_at(2) :: break od
}

proctype Owner() {
  byte ballot, heard, my_length, my_successor, extent;
  bool too_late;
  do
  :: atomic { !my_length && !my_successor -> my_length++; too_late = resumed };
     accept_round();
     atomic { acknowledged = heard_majority; assert(!(acknowledged && too_late)) }
  :: atomic { open == 0 -> reserved = reserved | bit_of(1); my_successor = 1 };
     accept_round();
     atomic { chosen = (heard_majority -> 1 : chosen) }
  :: atomic { chosen -> extent = chosen; break }
  :: atomic { open && names_old_owner ->  /* R7. */
              assert(sealed_length >= acknowledged); extent = open; break }
  od;
  atomic {  /* It writes there. */
    !(shut & bit_of(extent)) -> assert(!resumed);
    assert(open != extent || sealed_length >= acknowledged)
  }
}

/* Its promises have found no closed mark, though the owner may have left one on another slot. */
proctype Steward() {
  byte ballot = 1, heard, my_length, my_successor = 2;
  atomic { open == 0 -> reserved = reserved | bit_of(2) };
  atomic {
    !lost[1] && !lost[2] && !successor[1] && !successor[2] ->
    promised[1] = 1; promised[2] = 1; my_length = length[1] | length[2]
  };
  accept_round();
  atomic { heard_majority -> chosen = 2 }
}

inline recall(s) {
  if
  :: atomic { final_length = final_length | length[s];
              next = (successor[s] > next -> successor[s] : next) }
  :: true  /* It has forgotten, or is silent. */
  fi
}

inline close_unless_next(e) {
  if :: (known & bit_of(e)) && e != next -> shut = shut | bit_of(e) :: else fi
}

proctype Recovery(byte fresh) {
  byte known, final_length, next;
  known = reserved;
#ifndef BUG_RECOVERS_WITH_A_MAJORITY_LEFT
  !has_majority;
#endif
  recall(0); recall(1); recall(2);
  if
#ifdef BUG_TAKES_THE_LAST_SUCCESSOR_FOR_NEW
  :: !next && reserved == (bit_of(1) | bit_of(2)) -> next = 2
#endif
  :: !next -> next = fresh
  :: else
  fi;
#ifndef BUG_SUCCESSORS_READ_BEFORE_THE_LOSS
  known = reserved;
#endif
#ifndef BUG_LEAVES_OTHER_SUCCESSORS_OPEN
  close_unless_next(1); close_unless_next(2);
#endif
  atomic {
    open == 0 ->  /* The compare-and-swap. */
    open = next; sealed_length = final_length;
#ifndef BUG_RECOVERY_KEEPS_THE_OWNER
    names_old_owner = false
#endif
  };
  atomic { shut = shut | bit_of(open); resumed = true }  /* Somebody resumes it (R5). */
}

active proctype Faults() {
  atomic { run Owner(); run Steward(); run Recovery(3) };
#ifdef TWO_RECOVERIES
  run Recovery(4);
#endif
  do :: lost[0] = true :: lost[1] = true :: lost[2] = true od
}
