/* Who may take a member's name (R23). A node has two disks, of which one is blank at first and may
 * become a copy. It is started with either at any time, and the power may fail at any step.
 *
 * Without the operator's word, no disk that lacks a stamped vote calls a slot gone or registers. The
 * disk that registered last is never refused, unless a copy that was as new has run since.
 * stamp.pml has the late swaps. */
#define STAMPS 3

typedef Disk { byte stamp, next, count, votes; bool is_rightful }  /* `votes` counts them. */
Disk disks[2];
bit used;
#define MINE disks[used]
#define OTHER disks[1 - used]

byte etcd_stamp, etcd_count, drawn, stamped_votes;
bool departed, is_up, has_registered, is_admitted;

#define is_behind \
  (etcd_stamp != 0 && etcd_count >= MINE.count && etcd_stamp != MINE.stamp && etcd_stamp != MINE.next)
#ifdef BUG_ANY_STAMP_WILL_DO
#define is_refused false
#else
#define is_refused (!departed && is_behind)
#endif

active proctype Node() {
end:
  do
  :: d_step { is_up = false; has_registered = false; is_admitted = false }
  :: d_step { !is_up -> used = 1 - used }
  :: is_up = true
  :: d_step { !is_up && MINE.is_rightful ->  /* A backup. */
       OTHER.stamp = MINE.stamp; OTHER.next = MINE.next; OTHER.count = MINE.count;
       OTHER.votes = MINE.votes }
  :: d_step { !is_up -> departed = true; stamped_votes = 0 }
  :: d_step { is_up && !departed && !is_refused -> is_admitted = true }  /* By a read. */
  :: d_step { is_up && !has_registered && is_refused -> assert(!MINE.is_rightful) }
  :: d_step { is_up && !has_registered && !is_refused ->
#ifndef BUG_A_SUCCESSOR_DOES_NOT_OVERTAKE
       MINE.count = (is_behind -> etcd_count + 1 : MINE.count);
#endif
       departed = false; has_registered = true; is_admitted = true;
       MINE.is_rightful = true; OTHER.is_rightful = false }
  :: d_step { has_registered && MINE.next == MINE.stamp && drawn < STAMPS ->
       MINE.votes++; drawn++; MINE.next = drawn }
  :: d_step { has_registered && etcd_stamp == MINE.stamp && MINE.next != MINE.stamp ->
       etcd_stamp = MINE.next; stamped_votes = MINE.votes;
       etcd_count = (etcd_count > MINE.count -> etcd_count : MINE.count) + 1 }
  :: d_step { has_registered && etcd_stamp != MINE.stamp ->
       MINE.stamp = etcd_stamp; MINE.next = etcd_stamp;
       MINE.count = (etcd_count > MINE.count -> etcd_count : MINE.count) }
#ifdef BUG_DENIES_BEFORE_IT_IS_ADMITTED
  :: is_up -> assert(MINE.votes >= stamped_votes)
#else
  :: d_step { is_admitted -> assert(MINE.votes >= stamped_votes) }  /* It calls a slot gone. */
#endif
  od
}
