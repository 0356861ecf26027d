/* R8's one meaning of *gone*: a final `forget`, and a recovery that ends the votes it relies on.

   The extent has four slots, so a majority is three, and two that testify make a recovery exact.
   The nodes of slots 0 to 2 may crash, start and be forgotten. A node that is running when it is
   hailed is heard, which is the one assumption. Any message may be late, and any node may be
   unable to reach etcd for ever. The other members may hear of a forget late, or never. */

#define W 4
#define bit_of(x) (1 << (x))
#define count3(m) (((m) & 1) + (((m) >> 1) & 1) + (((m) >> 2) & 1))

bool down[3], waiting[3];  /* It is off. It has started, and withholds its votes. */
bool forgotten[3];         /* Its record in etcd. */
byte registrations[3];
bool summoned[3];          /* etcd shows that a forget has begun. */
bool rumoured[3];          /* The members that vote have heard that it was forgotten. */

bool gone[W];              /* The slot says so. */
byte length[W];

byte acknowledged;
bool recovered, exact;
byte kept;

#define answers(s) (s > 2 || (!down[s % 3] && !waiting[s % 3]))
#define nothing_is_missing (!recovered || !exact || acknowledged <= kept)

inline accept_at(s) {
  d_step { !(heard & bit_of(s)) && answers(s) && !gone[s] -> heard = heard | bit_of(s); length[s] = 1 }
}

active proctype Owner() {
  byte heard;
  bool too_late;
  too_late = recovered;
  do :: accept_at(0) :: accept_at(1) :: accept_at(2) :: accept_at(3) :: break od;
  atomic {
    count3(heard) + (heard >> 3) >= 3 -> acknowledged = 1;
    assert(!too_late); assert(nothing_is_missing)
  }
}

proctype Node(byte s) {
  down[s] = true;
  atomic {
    down[s] = false;
#ifndef BUG_VOTES_BEFORE_IT_KNOWS
    waiting[s] = true
#endif
  };
  do
  :: atomic {  /* It registers. */
       !registrations[s] ->
#ifndef BUG_A_FORGOTTEN_NODE_KEEPS_ITS_VOTES
       gone[s] = gone[s] || forgotten[s];
#endif
       forgotten[s] = false; registrations[s]++; waiting[s] = false
     }
  :: (waiting[s]  /* It reads etcd, or a member does so for it. The answer may be late. */
#ifndef BUG_A_READ_IGNORES_THE_SUMMONS
     && !summoned[s]
#endif
     && !forgotten[s]) -> waiting[s] = false
#ifdef BUG_VOTING_MEMBERS_ADMIT
  :: atomic { waiting[s] && !rumoured[s] -> waiting[s] = false }
#endif
#ifdef BUG_WAITING_NODES_ADMIT_EACH_OTHER
  :: atomic {
       waiting[0] && waiting[1] && waiting[2] ->
       waiting[0] = false; waiting[1] = false; waiting[2] = false
     }
#endif
  od
}

proctype Forget(byte s) {
  byte seen;
  atomic { down[s] -> seen = registrations[s]; summoned[s] = true };
  atomic {
#ifndef BUG_FORGETS_WITHOUT_COMPARING
    registrations[s] == seen ->
#endif
    forgotten[s] = true
  };
  rumoured[s] = true
}

inline hear(s) {
  if
  :: d_step { s < 3 && forgotten[s % 3] -> skip }
  :: d_step { answers(s) && gone[s] -> skip }
  :: d_step {
       answers(s) && !gone[s] -> testified++;
       kept = (length[s] > kept -> length[s] : kept);
#ifndef BUG_TESTIMONY_ENDS_NO_VOTE
       gone[s] = true
#endif
     }
#ifdef BUG_SILENCE_IS_GONE
  :: d_step { s > 0 -> skip }
#endif
  fi
}

#define is_gone(s) (gone[s] || (s < 3 && forgotten[s % 3]))

active proctype Recovery() {
  byte testified;
#ifndef BUG_SILENCE_IS_GONE
  is_gone(0) + is_gone(1) + is_gone(2) + is_gone(3) >= 2;
#endif
  hear(0); hear(1); hear(2); hear(3);
  atomic { recovered = true; exact = testified >= 2; assert(nothing_is_missing) }
}

active proctype Faults() {
  atomic { run Node(0); run Node(1); run Node(2); run Forget(0); run Forget(1); run Forget(2) };
  d_step { gone[0] = true; length[0] = 0 }  /* A reboot. */
}
