/* A revival (R18) beside an owner that goes on writing. Any slot may reboot at any time. Any disk
 * may go back and be doubted for it, and UNNOTICED of them may go back without that.
 *
 * The revival keeps every write that is ever acknowledged, even after it. recovery.pml has the
 * successors. */
#define SLOTS 4
#define TOLERANCE 1
#define MAJORITY 3
#define UNNOTICED 1
#define WRITES 2

byte in_memory[SLOTS], on_disk[SLOTS];  /* The length of each slot's mark. */
bool has_ended[SLOTS], is_doubted[SLOTS], has_accepted[SLOTS], has_testified[SLOTS];
byte proposed = 1, accepted, acknowledged, witnesses, highest, gone_back;

#ifdef BUG_A_BARE_OVERLAP_IS_ENOUGH
#define NEEDED (SLOTS - MAJORITY + 1)
#else
#define NEEDED (SLOTS - TOLERANCE)
#endif

active [SLOTS] proctype Slot() {
end:
  do
  :: d_step { !has_ended[_pid] -> in_memory[_pid] = proposed }
  :: on_disk[_pid] = in_memory[_pid]
  :: d_step {
#ifdef BUG_A_MARK_IS_ACCEPTED_BEFORE_ITS_COMMIT
       in_memory[_pid] == proposed && !has_accepted[_pid] ->
#else
       on_disk[_pid] == proposed && !has_accepted[_pid] ->
#endif
       has_accepted[_pid] = true; accepted++ }
  :: d_step { has_ended[_pid] = true; in_memory[_pid] = on_disk[_pid] }
  :: d_step { has_ended[_pid] = true; in_memory[_pid] = 0; on_disk[_pid] = 0;
#ifndef BUG_A_DOUBTED_DISK_TESTIFIES
       is_doubted[_pid] = true
#endif
     }
  :: d_step { gone_back < UNNOTICED ->
       gone_back++; has_ended[_pid] = true; in_memory[_pid] = 0; on_disk[_pid] = 0 }
  :: d_step { !is_doubted[_pid] && !has_testified[_pid] && witnesses < NEEDED ->
#ifndef BUG_TESTIMONY_LEAVES_THE_VOTE
       has_ended[_pid] = true;
#endif
       on_disk[_pid] = in_memory[_pid]; has_testified[_pid] = true; witnesses++;
       highest = (on_disk[_pid] > highest -> on_disk[_pid] : highest) }
  od
}

active proctype Owner() {
  byte slot;
end:
  do
  :: d_step { accepted >= MAJORITY -> acknowledged = proposed }
  :: d_step { acknowledged == proposed && proposed < WRITES -> proposed++; accepted = 0;
       for (slot : 0 .. SLOTS - 1) { has_accepted[slot] = false }
       slot = 0 }
  :: assert(witnesses < NEEDED || highest >= acknowledged)
  od
}
