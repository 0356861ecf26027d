/* R9's drops of extents, against gaps and recoveries (R8). The session has one block. Extent 0 has
   its version 1 and extent 1 its version 2, and both are sealed. The owner may write version 3 in
   the open extent. Extent 1 may lose its headers and get them back at any time.

   Releases are left out, as if the holders had missed them all. So older bytes can still be read,
   and only a drop takes anything away. */

#define LOST 0
bool has_extent[2] = true;
bool gap;               /* In extent 1. */
bool written, sealed;   /* Version 3. */
byte recoveries;
byte latest = 2;
bool was_kept;          /* A recovery has ended, and left the manifest with the latest version. */

#define version_read (written -> 3 : (has_extent[1] -> (gap -> LOST : 2) : (has_extent[0] -> 1 : LOST)))

/* Its knowledge of the gap is from its resume, and its request may be as late as any. */
proctype Compactor(byte extent) {
  bool saw_gap, is_unused;
  saw_gap = gap;
  atomic {
    recoveries == 0 ->
    if
    :: extent == 0 -> is_unused = written || !saw_gap
    :: extent == 1 -> is_unused = written && (sealed || !has_extent[0])
#ifdef BUG_DROPS_A_GAP_THAT_HIDES_A_BLOCK
    :: extent == 1 && saw_gap && !written -> is_unused = true
#endif
#ifdef BUG_A_GAP_HAS_WRITTEN_NOTHING
    :: extent == 1 && saw_gap -> is_unused = written
#endif
    fi
  };
  atomic {  /* The compare-and-swap. */
#ifndef BUG_DROP_IGNORES_RECOVERIES
    recoveries == 0 ->
#endif
    if :: is_unused -> has_extent[extent] = false :: else fi
  }
}

active proctype Session() {
  atomic { run Compactor(0); run Compactor(1) };
  do
  :: atomic { !written && recoveries == 0 -> written = true; latest = 3 }
  :: atomic { written -> sealed = true }
  :: gap = !gap
  :: atomic {  /* A recovery loses the open extent's records. */
       recoveries == 0 -> recoveries++;
       if :: !sealed -> written = false; latest = 2 :: else fi;
       was_kept = written || has_extent[1]
     }
  :: atomic {
       assert(version_read == latest || version_read == LOST);
       assert(version_read != LOST || gap || (recoveries > 0 && !was_kept))
     }
  od
}
