/* Whom the survey after a restore of etcd waits for, and what it does with a count (R8, R15).

   One node stands for the session's old slots. One member stands for the racks that have noted a forced
   deletion, which are too many to leave out. It is down at first, and a new machine may take its address.
   Afterwards the session is recovered, and etcd is restored once more. Clocks say anything. */

mtype = { LISTED, DISPLACED, FORGOTTEN, REGISTERED };
mtype member = LISTED;
bool is_declared_gone;  /* By the operator. */
byte noted, counted;    /* The note's count of recoveries, and the manifest's. */
bool checked, ended;    /* The old node has had a complete survey; it has ended its vote. */
byte ended_by;
mtype digest_asked;

#ifdef BUG_THE_DIGEST_ONLY_COUNTS_RECORDS
#define digest (member == FORGOTTEN -> REGISTERED : member)
#else
#define digest member
#endif

#ifdef BUG_A_DISPLACED_MEMBER_IS_NOT_MISSED
#define is_missed (member == LISTED)
#else
#define is_missed (member == LISTED || member == DISPLACED)
#endif

#ifdef BUG_A_NEW_MACHINE_FORGETS_AT_ONCE
#define may_forget true
#else
#define may_forget checked
#endif

active proctype Cluster() {
  byte clock;
  select (noted : 1 .. 3);
  do
  :: atomic { member == LISTED -> member = DISPLACED }
  :: atomic { member == DISPLACED && may_forget -> member = FORGOTTEN }
  :: atomic { member == LISTED || member == DISPLACED -> member = FORGOTTEN; is_declared_gone = true }
  :: atomic { member != REGISTERED -> member = REGISTERED }  /* It starts, here or elsewhere. */
  :: atomic {
       !is_missed && (!checked || digest != digest_asked) ->
       if :: member == REGISTERED -> ended = true; ended_by = noted :: else fi;
       checked = true; digest_asked = digest
     }
  :: atomic { checked && !ended && !is_declared_gone -> assert(false) }  /* A resume opens it. */
  :: timeout -> break
  od;
  assert(ended);  /* All nodes are up, and none has anything left to do. */

  select (clock : 1 .. 3);
  counted = clock;
#ifndef BUG_A_RECOVERY_COUNTS_BELOW_THE_NOTE
  if :: ended_by >= counted -> counted = ended_by + 1 :: else fi;
#endif
  assert(noted <= counted)  /* So the next restore leaves the recovered session alone. */
}
