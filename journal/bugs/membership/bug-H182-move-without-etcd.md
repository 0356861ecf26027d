# H182: a member that moves while etcd has no majority can count as replaced

**How it shows.** Two members were stopped, and two older ones restarted at their addresses while etcd had no majority. Those vanished from `status`, which called five blocks lost, and
three of eight sessions were *unavailable*. Nothing was destroyed, and all was readable once etcd was back. Independent testing found it on real processes, on `91c40b6` and on `8134435`.

**The cause** (by reading). The node that has moved cannot register, so it keeps its old revision. The stopped member's record is later, and so seems to be that of its successor.

**The fix.** A node that takes over its earlier record at another address marks it as *moved* until it has registered, and no record replaces a moved one by its address.
If it dies before that, and a new machine takes the address, it stays a member that is down until it is forgotten, which is the safe side.

**The option that lost** (reasoned) gave a moved record the address, too. If that node then died and the other returned, the other could never win it back.

**Tests.** `DisplacedMembers.DoNotReplace*`.
