/* R13's expiry of a session that has no holder left. The session has an extent 0, and may roll to
   extent 1, which the manifest names before anybody uses it. Any slot may lose its memory or be
   silent at any time. A majority's accepts are one step: session.pml has the rounds.

   Time is left out. The sweeper starts a clock and deletes at any later moment, so an expiry is
   early exactly if the session was used after the clock started. */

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
