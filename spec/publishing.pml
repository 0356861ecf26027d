/* R3's condition for putting an extent into a manifest, against reboots (R4). A create and the
   reservation of a successor are alike in this. The write may reach etcd at any later time.

   An operator reboots the next node once the last is ready. That is safe only if no manifest names
   an earlier incarnation of a node that is ready, because each such slot is a lost vote.

   The write first compares the roster, which every registration writes, and if that has changed the
   records of its own nodes. The roster begins absent, as in a catalog of an earlier release. */

#define N 3
byte incarnation[N];
bool serving[N];  /* It has registered under its present incarnation. */
bool ready[N];

/* etcd. */
byte revision;
byte registered_at[N];
byte roster_at;
bool published;
byte named[N];  /* The incarnations in the extent. */

#define is_outdated(n)  (published && named[n] != incarnation[n])
#define is_unchanged(n) (registered_at[n] <= as_of)

inline agree(n) {
  atomic { serving[n] -> agreed[n] = incarnation[n] }
}

inline publish() {
  revision++; published = true;
  for (n : 0 .. N - 1) {
    named[n] = agreed[n];
    assert(!(ready[n] && is_outdated(n)))
  }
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
  atomic { if :: roster_at <= as_of -> publish() :: else fi };
  atomic {
    if
    :: published
    :: else ->
#ifndef BUG_PUBLISHES_WITHOUT_COMPARING
       if :: !(is_unchanged(0) && is_unchanged(1) && is_unchanged(2)) -> goto place :: else fi;
#endif
       publish()
    fi
  }
}

/* A member that has no slot of the extent. */
proctype Bystander() { atomic { revision++; roster_at = revision } }

/* One reboot. A steward's roll stands for whatever takes the old incarnation out of the manifest. */
proctype Reboot(byte me) {
  bool must_wait;
  atomic { ready[me] -> ready[me] = false; serving[me] = false; incarnation[me]++ };
#ifdef BUG_LOOKS_BEFORE_REGISTERING
  must_wait = is_outdated(me);
#endif
#ifdef BUG_A_REGISTRATION_SKIPS_THE_ROSTER
  atomic { revision++; registered_at[me] = revision; serving[me] = true };
#else
  atomic { revision++; registered_at[me] = revision; roster_at = revision; serving[me] = true };
#endif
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
    run Gateway(); run Bystander(); run Reboot(0); run Reboot(0); run Reboot(1); run Reboot(2)
  }
}
