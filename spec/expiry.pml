/* R13's expiry of a session that has no holder left. The session has an extent 0, and may roll to
   extent 1, which the manifest names before anybody uses it. Any slot may lose its memory or be
   silent at any time. A majority's accepts are one step: session.pml has the rounds.

   Time is left out. The sweeper starts a clock and deletes at any later moment, so an expiry is
   early exactly if the session was used after the clock started.

   With SET_TTL, the model is instead of R12's change of the time to live: see the end. */

#ifndef SET_TTL

#define W 3
bool has[2 * W];  /* Whether a node has the slot. One that has lost it never votes again. */
#define can_vote(e) (has[(e) * W] + has[(e) * W + 1] + has[(e) * W + 2] > W / 2)

byte named = 1;  /* How many extents the manifest names. */
bool deleted;
bool clock_runs, used_since;

active proctype Owner() {
  byte extent;
  has[0] = true; has[1] = true; has[2] = true;
  run Sweeper();
  do
  :: atomic { can_vote(extent) -> assert(!deleted); used_since = clock_runs }
  :: atomic { named == 1 && !deleted -> named = 2; has[3] = true; has[4] = true; has[5] = true }
  :: atomic { named == 2 && extent == 0 && can_vote(0) -> extent = 1 }
  :: has[0] = false
  :: has[1] = false
  :: has[2] = false
  :: has[3] = false
  :: has[4] = false
  :: has[5] = false
  od
}

/* Asks the slots one after another, and starts over unless those left can form no majority. */
inline prove_loss(e) {
  slot = 0; left = 0;
  do
  :: atomic { slot < W && !has[e * W + slot] -> slot++ }
  :: atomic { slot < W -> slot++; left++ }  /* It has the slot, or is silent. */
#ifdef BUG_SILENCE_PROVES_LOSS
  :: atomic { slot < W -> slot++ }
#endif
  :: slot == W -> break
  od;
  if :: left > W / 2 -> goto sweep :: else fi
}

proctype Sweeper() {
  byte seen, slot, left;
sweep:  /* Its copy of the manifest may be stale. */
  atomic { clock_runs = false; used_since = false; if :: seen = named :: seen = 1 fi };
#ifdef BUG_CLOCK_BEFORE_PROOF
  clock_runs = true;
#endif
  prove_loss(0);
#ifndef BUG_PROOF_SKIPS_NEXT_EXTENT
  if :: seen == 2 -> prove_loss(1) :: else fi;
#endif
  clock_runs = true;
  atomic {
#ifndef BUG_EXPIRY_IGNORES_ROLL
    if :: named != seen -> goto sweep :: else fi;
#endif
    deleted = true;
    assert(!used_since)
  }
}

#else

/* Two owners, one after the other, give the session a time to live or take it away. The mark is one
   register, and a steward and the sweeper expire whenever what they have read says "mortal". */
byte ballot, owner = 1, serial, manifest_serial;
bool mortal = true, manifest_mortal = true;
bool is_lost, deleted;
bool is_promised;  /* The latest change took the time to live away, and its call has succeeded. */

#ifdef BUG_A_FENCED_OWNER_SETS_THE_TTL
#define may_write(handle) true
#else
#define may_write(handle) (owner == handle)
#endif

active [2] proctype Owner() {
  byte me = _pid + 1, calls, sent;
  bool wanted;
  atomic { if :: me == 2 && !is_lost && !deleted -> ballot++; owner = 2 :: else fi };
  do
  :: atomic { calls < 2 && !is_lost && !deleted && may_write(me) ->
       calls++;
       if :: wanted = true :: wanted = false fi;
#ifndef BUG_A_NEW_TTL_KEEPS_THE_BALLOT
       ballot++;
#endif
       if :: mortal != wanted -> mortal = wanted; serial++ :: else fi;
       sent = serial;
       if :: owner == me && wanted -> is_promised = false :: else fi
     };
#ifndef BUG_THE_TTL_STAYS_IN_THE_MARK
     atomic {  /* The copy may come arbitrarily late. */
       if
#ifndef BUG_ANY_COPY_OF_THE_TTL_WINS
       :: sent <= manifest_serial
#endif
       :: else -> manifest_serial = sent; manifest_mortal = wanted
       fi
     };
#endif
     atomic { if :: !wanted && sent == serial && !deleted -> is_promised = true :: else fi }
  :: break
  od
}

active proctype Steward() {
  byte known_serial, seen;
  bool known_mortal, is_due;
  atomic { known_serial = manifest_serial; known_mortal = manifest_mortal };
  atomic {
    seen = ballot;
#ifdef BUG_THE_STEWARD_IGNORES_THE_MARKS_TTL
    is_due = known_mortal
#else
    is_due = (serial > known_serial -> mortal : known_mortal)
#endif
  };
  atomic {
    if :: is_due && !is_lost && ballot == seen -> deleted = true; assert(!is_promised) :: else fi
  }
}

active proctype Sweeper() {
  is_lost = true;
  atomic { if :: manifest_mortal -> deleted = true; assert(!is_promised) :: else fi }
}

#endif
