/* R3's condition for putting an extent into a manifest, against reboots (R4). A create and the
   reservation of a successor are alike in this. The write may reach etcd at any later time.

   An operator reboots the next node once the last is ready. That is safe only if no manifest names
   an earlier incarnation of a node that is ready, because each such slot is a lost vote. */

#define N 3
byte incarnation[N];
bool serving[N];  /* It has registered under its present incarnation. */
bool ready[N];

/* etcd. */
byte revision;
byte registered_at[N];
bool published;
byte named[N];  /* The incarnations in the extent. */

#define is_outdated(n)  (published && named[n] != incarnation[n])
#define is_unchanged(n) (registered_at[n] <= as_of)

inline agree(n) {
  atomic { serving[n] -> agreed[n] = incarnation[n] }
}

/* Places the extent anew until its compare-and-swap succeeds. */
proctype Gateway() {
  byte as_of, agreed[N], n;
place:
  as_of = revision;
  agree(0); agree(1); agree(2);
#ifdef BUG_REVISION_READ_AFTER_AGREEING
  as_of = revision;
#endif
  atomic {
#ifndef BUG_PUBLISHES_WITHOUT_COMPARING
    if :: !(is_unchanged(0) && is_unchanged(1) && is_unchanged(2)) -> goto place :: else fi;
#endif
    revision++; published = true;
    for (n : 0 .. N - 1) {
      named[n] = agreed[n];
      assert(!(ready[n] && is_outdated(n)))
    }
  }
}

/* One reboot. A steward's roll stands for whatever takes the old incarnation out of the manifest. */
proctype Reboot(byte me) {
  bool must_wait;
  atomic { ready[me] -> ready[me] = false; serving[me] = false; incarnation[me]++ };
#ifdef BUG_LOOKS_BEFORE_REGISTERING
  must_wait = is_outdated(me);
#endif
  atomic { revision++; registered_at[me] = revision; serving[me] = true };
#ifndef BUG_LOOKS_BEFORE_REGISTERING
  must_wait = is_outdated(me);  /* In a manifest that is no older than the registration. */
#endif
  if :: must_wait -> named[me] = incarnation[me] :: else fi;
  atomic { ready[me] = true; assert(!is_outdated(me)) }
}

init {
  byte n;
  atomic {
    for (n : 0 .. N - 1) { serving[n] = true; ready[n] = true };
    run Gateway(); run Reboot(0); run Reboot(0); run Reboot(1); run Reboot(2)
  }
}
