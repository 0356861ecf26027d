/* R8's recovery of a session whose open extent has lost its majority (gone.pml). The manifest's
   open extent is 0. The old owner and a steward may reserve the successors 1 and 2 and roll into
   either, while etcd has not recorded the roll. The manifest has room for no more. A recovery may
   open a new extent, which it does not reserve. That is extent 3, or 4 for a second recovery.

   Extent 0 has slots, because a recovery may find a closed mark that was never chosen, or miss one
   that was. With TWO_ATTEMPTS, closed marks of different lengths can name the same successor.
   In the successors a majority's accepts are one step: session.pml has the rounds. */

#define W 3
#define bit_of(x) (1 << (x))

/* Extent 0. A slot that has lost its vote may still remember its mark. */
bool lost[W];
byte promised[W];
byte length[W];
byte successor[W];  /* Of a closed mark. */
byte rank[W];       /* The order of marks: by ballot, length, and whether they are closed. */
#define has_majority (lost[0] + lost[1] + lost[2] <= W / 2)

/* The successors. */
byte shut;  /* Those whose votes a recovery has ended, or in which a resumer has taken over. */
byte written;   /* The one that has records, if any has. */
byte entrance;  /* The length of extent 0 that its marks state. */

/* The manifest. */
byte reserved;
byte open;
byte sealed_length;
bool names_old_owner = true;

byte chosen;        /* The successor in the final mark of extent 0, once a majority hold one. */
byte chosen_length;
byte acknowledged;  /* The old owner's writes. */
bool resumed;       /* A resume has returned. */

/* A round may be given up at any point. Slots that it has counted may lose their votes meanwhile. */
#define may_accept(s) (!(heard & bit_of(s)) && !lost[s] && promised[s] <= ballot)
inline accept_at(s) {
  d_step {
    may_accept(s) -> heard = heard | bit_of(s);
    promised[s] = ballot; length[s] = my_length; successor[s] = my_successor;
    rank[s] = 4 * ballot + 2 * my_length + (my_successor != 0)
  }
}
#define heard_majority (heard != 0 && heard != 1 && heard != 2 && heard != 4)
inline accept_round() {
  heard = 0;
  do :: accept_at(0) :: accept_at(1) :: accept_at(2) :: break od
}

inline note_if_chosen() {
  d_step { if :: heard_majority -> chosen = my_successor; chosen_length = my_length :: else fi }
}

/* The session is a prefix of its history. */
#define has_no_hole (!written || open != written || sealed_length == entrance)

proctype Owner() {
  byte ballot, heard, my_length, my_successor, extent;
  bool too_late;
  do
  :: atomic { !my_length && !my_successor -> my_length++; too_late = resumed };
     accept_round();
     atomic { acknowledged = heard_majority; assert(!(acknowledged && too_late)) }
  :: atomic { open == 0 -> reserved = reserved | bit_of(1); my_successor = 1 };
     accept_round();
     note_if_chosen()
  :: atomic { chosen -> extent = chosen; break }
  :: atomic { open && names_old_owner ->  /* R7. */
              assert(sealed_length >= acknowledged); extent = open; break }
  od;
  do
  :: atomic { open == 0 -> open = chosen; sealed_length = chosen_length; assert(has_no_hole) }  /* A late seal. */
  :: atomic {  /* It writes there. */
       !(shut & bit_of(extent)) -> assert(!resumed);
       assert(open != extent || sealed_length >= acknowledged);
       written = extent; entrance = chosen_length; assert(has_no_hole)
     }
  od
}

/* Its promises, from slot 1 and one other, have found no closed mark. The third may have one. */
proctype Steward(byte ballot, other, my_successor) {
  byte heard, my_length;
  atomic { open == 0 -> reserved = reserved | bit_of(my_successor) };
  atomic {
    !lost[1] && !lost[other] && !successor[1] && !successor[other] && promised[1] < ballot ->
    promised[1] = ballot; promised[other] = ballot; my_length = length[1] | length[other]
  };
  accept_round();
  note_if_chosen()
}

inline recall(s) {
  if
  :: d_step { rank[s] > highest -> highest = rank[s]; final_length = length[s]; next = successor[s] }
  :: true  /* It has forgotten, or is silent. */
  fi
}

inline close_unless_next(e) {
  if :: (known & bit_of(e)) && e != next -> shut = shut | bit_of(e) :: else fi
}

proctype Recovery(byte fresh) {
  byte known, highest, final_length, next;
  known = reserved;
#ifndef BUG_RECOVERS_WITH_A_MAJORITY_LEFT
  !has_majority;
#endif
  recall(0); recall(1); recall(2);
#ifndef BUG_FOLLOWS_ANY_REMEMBERED_MARK
  atomic {
    highest = 0;
    if
    :: next == written && entrance == final_length
#ifdef BUG_FOLLOWS_INTO_AN_EMPTY_SUCCESSOR
    :: next != written
#endif
    :: next = 0  /* Nothing is proved, if only because the successor's slots are silent. */
    fi
  };
#endif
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
    open = next; sealed_length = final_length; assert(has_no_hole);
#ifndef BUG_RECOVERY_KEEPS_THE_OWNER
    names_old_owner = false
#endif
  };
  atomic { shut = shut | bit_of(open); resumed = true }  /* Somebody resumes it (R5). */
}

active proctype Faults() {
#ifdef TWO_ATTEMPTS
  atomic { run Owner(); run Steward(1, 2, 2); run Steward(2, 0, 2); run Recovery(3) };
#else
  atomic { run Owner(); run Steward(1, 2, 2); run Recovery(3) };
#endif
#ifdef TWO_RECOVERIES
  run Recovery(4);
#endif
  do :: lost[0] = true :: lost[1] = true :: lost[2] = true od
}
