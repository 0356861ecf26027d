/* The stamp of a node's disk (R17). The power may fail at any time, a copy of the disk may be made,
 * and the two may be exchanged while the node is off. A swap may reach etcd however late.
 *
 * A disk that is believed has every vote from before the stamp that etcd has. One that was never
 * exchanged is never doubted. */
#define STAMPS 3

typedef Disk { byte stamp, next, votes; bool doubted }  /* `votes` is a set, of three at most. */
Disk disks[2];
bit used;
#define MINE disks[used]
#define COPY disks[1 - used]

byte in_etcd, drawn, all_votes, covered_by[STAMPS + 1];
byte swap_from, swap_to;
bool is_up = true, is_checked, was_exchanged;

active proctype Node() {
end:
  do
  :: d_step { is_up && all_votes < 7 ->
       MINE.votes = MINE.votes | (all_votes + 1); all_votes = 2 * all_votes + 1 }
#ifdef BUG_ETCD_BEFORE_THE_DISK
  :: d_step { is_up && MINE.next == MINE.stamp && drawn < STAMPS ->
       drawn++; covered_by[drawn] = MINE.votes; swap_from = MINE.stamp; swap_to = drawn }
#else
  :: d_step {
#ifdef BUG_A_SECOND_STAMP_IS_DRAWN_EARLY
       is_up && drawn < STAMPS ->
#else
       is_up && MINE.next == MINE.stamp && drawn < STAMPS ->
#endif
       drawn++; covered_by[drawn] = MINE.votes; MINE.next = drawn }
  :: d_step { is_up -> swap_from = MINE.stamp; swap_to = MINE.next }
#endif
  :: d_step { in_etcd == swap_from -> in_etcd = swap_to }
  :: d_step { is_up && in_etcd == MINE.next -> MINE.stamp = MINE.next; is_checked = true }
  :: d_step { is_up && in_etcd != MINE.next && in_etcd != MINE.stamp ->
       MINE.doubted = true; MINE.stamp = in_etcd; MINE.next = in_etcd; is_checked = true }
  :: d_step { is_up = false; is_checked = false;
#ifdef BUG_A_DOUBT_IS_NOT_STORED
       MINE.doubted = false
#endif
     }
  :: is_up = true
  :: d_step { COPY.stamp = MINE.stamp; COPY.next = MINE.next; COPY.votes = MINE.votes;
       COPY.doubted = MINE.doubted }
  :: d_step { !is_up -> used = 1 - used; was_exchanged = true }
  :: assert(was_exchanged || !MINE.doubted)
  :: assert(!is_checked || MINE.doubted ||
            (MINE.votes & covered_by[MINE.stamp]) == covered_by[MINE.stamp])
  od
}
