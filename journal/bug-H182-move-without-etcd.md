# H182: a member that moves while etcd has no majority can count as replaced (open)

**How it shows.** Two members were stopped, and two older ones restarted at their addresses while etcd had no majority. Those vanished from `status`, which called five blocks lost, and
three of eight sessions were *unavailable*. Nothing was destroyed, and all was readable once etcd was back. An independent tester found it on real processes, on `91c40b6` and on `8134435`.

**The cause** (by reading). The node that has moved cannot register, so it keeps its old revision. The stopped member's record is later, and so seems to be that of its successor.

**What is left to try.** No fix has been tried. A record could say that its address is newer than its registration, so that no other replaces it by that address.

**Tests.** `DisplacedMembers.DoNotReplace*` is expected to fail.
