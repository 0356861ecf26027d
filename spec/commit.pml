/* Group commit (R16). Fragments come and go in PLACES places of the file. A commit flushes their
 * bytes and the index side by side, and the power may fail between any two steps.
 *
 * A fragment that was acknowledged, or listed after a start, is intact on the disk until it is
 * released. The index never names other bytes than a fragment's, unless a start will verify them. */
#define PLACES 2
#define FRAGMENTS 4
#define TORN 255

/* Each array gives the fragment in each place, or 0. */
byte file[PLACES], index[PLACES];
bool to_verify[PLACES];             /* In the index too. */
byte held[PLACES];                  /* What the store shows. */
bool released[PLACES], fresh[PLACES];
byte batch[PLACES];                 /* The running commit. */
bool writes[PLACES], unwritten[PLACES], running, unlogged;
byte promised[PLACES];
byte made, i;

inline for_place(p) {
  if
  :: d_step {
#ifdef BUG_PAGES_ARE_REUSED_AT_ONCE
       held[p] == 0 && made < FRAGMENTS ->
#else
       held[p] == 0 && !released[p] && made < FRAGMENTS ->
#endif
       made++; held[p] = made; fresh[p] = true }
  :: d_step { held[p] != 0 -> held[p] = 0; promised[p] = 0; released[p] = true; fresh[p] = false }
  :: d_step { unwritten[p] -> file[p] = TORN }
  :: d_step { unwritten[p] -> file[p] = batch[p]; unwritten[p] = false }
#ifdef BUG_A_FAILED_FLUSH_IS_REPEATED
  :: d_step { unwritten[p] -> unwritten[p] = false }
#endif
  :: d_step {
#ifdef BUG_ANSWERS_DURING_THE_COMMIT
       !fresh[p] ->
#else
       !fresh[p] && !(running && writes[p]) ->
#endif
       promised[p] = held[p] }
  :: assert((promised[p] == 0 || (file[p] == promised[p] && index[p] == promised[p])) &&
            (index[p] == 0 || to_verify[p] || file[p] == index[p]))
  fi
}

active proctype Node() {
end:
  do
  :: for_place(0)
  :: for_place(1)
  :: d_step { !running -> running = true; unlogged = true;
       for (i : 0 .. PLACES - 1) {
         batch[i] = held[i]; writes[i] = fresh[i]; unwritten[i] = fresh[i];
         fresh[i] = false; released[i] = false
       }
       i = 0 }
  :: d_step { unlogged -> unlogged = false;
       for (i : 0 .. PLACES - 1) { index[i] = batch[i]; to_verify[i] = writes[i] }
       i = 0 }
  :: d_step { running && !unlogged && !unwritten[0] && !unwritten[1] -> running = false }
  :: d_step { running = false; unlogged = false;  /* A power cut or a failed flush, and a start. */
       for (i : 0 .. PLACES - 1) {
#ifdef BUG_A_START_VERIFIES_NOTHING
         released[i] = false;
#else
         released[i] = to_verify[i] && file[i] != index[i];
#endif
         held[i] = (released[i] -> 0 : index[i]);
         fresh[i] = false; unwritten[i] = false; writes[i] = false; batch[i] = 0
       }
       i = 0 }
  od
}
