/* A rollback undoes a revival (R18) at any time, and the session is revived again from its old extent.
 * The second revival finds its witnesses only if the first has led to no write. */
#define SLOTS 5
#define TOLERANCE 2

bool has_heard[SLOTS], is_freed[SLOTS], has_answered[SLOTS], has_testified[SLOTS];
bool is_undone, is_written, is_overtaken;
byte answers, witnesses;

#ifdef BUG_TOO_FEW_WITNESSES_ARE_TOLD
#define TO_TELL TOLERANCE
#else
#define TO_TELL (TOLERANCE + 1)
#endif

active [SLOTS] proctype Slot() {
end:
  do
  :: !is_undone -> is_freed[_pid] = true
  :: d_step { !is_undone && !has_answered[_pid] ->
       has_heard[_pid] = !is_freed[_pid]; has_answered[_pid] = true; answers++ }
  :: d_step { is_undone && !is_freed[_pid] && !has_testified[_pid] ->
       has_testified[_pid] = true; witnesses++; is_overtaken = is_overtaken || has_heard[_pid] }
  od
}

active proctype Session() {
end:
  do
  :: d_step { answers >= TO_TELL -> is_written = true }
  :: is_undone = true
  :: assert(!is_written || is_overtaken || witnesses < SLOTS - TOLERANCE)
  od
}
