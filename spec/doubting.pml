/* A roll in an extent whose nodes have the alarm of a restore, and so doubt every closed mark (R8).

   The owner reserves a successor, closes the extent and seals it, and may die at any step. A snapshot
   is taken at any time, and etcd may be restored from it, perhaps under the id that it has already.
   A resume then finds the closed mark, and must decide by the manifest alone. */

byte etcd = 1, placed_in = 1;
bool reserved, sealed, closed;
bool has_snapshot, saved_reserved, saved_sealed, restored;

#ifdef BUG_THE_ID_IS_NOT_COMPARED
#define is_same_etcd true
#elif defined(BUG_A_DOUBT_IS_ALWAYS_A_LOSS)
#define is_same_etcd false
#else
#define is_same_etcd (etcd == placed_in)
#endif

#ifdef BUG_THE_ID_ALONE_IS_TRUSTED
#define follows is_same_etcd
#else
#define follows (is_same_etcd && reserved)
#endif

active proctype Cluster() {
  do
  :: atomic { !restored && !reserved && !closed -> reserved = true }
  :: atomic { !restored && reserved && !closed -> closed = true }
  :: atomic { !restored && closed && !sealed -> sealed = true; reserved = false }
  :: atomic { !has_snapshot -> has_snapshot = true; saved_reserved = reserved; saved_sealed = sealed }
  :: atomic {
       has_snapshot && !restored -> restored = true; reserved = saved_reserved; sealed = saved_sealed;
       if :: etcd = 2 :: skip fi
     }
  :: atomic {
       closed && !sealed ->
       if
       :: follows -> assert(reserved && etcd == 1)  /* Its writes can be sealed into the log. */
       :: else -> assert(restored)                  /* It answers *lost*. */
       fi
     }
  od
}
