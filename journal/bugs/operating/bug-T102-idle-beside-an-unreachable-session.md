# T102: `status` said that repair is idle while a session could not be reached

**How it showed.** It was noticed in the output of `status`, and the simulator confirmed it. With all or most of a session's nodes down, the line for repair
said "idle" for as long as they stayed down, although the sentence above it named the session. Scripts wait for that word before they stop the next node.

**The cause.** "Idle" meant that the stewards which had answered counted no degraded block and no work. A session whose steward is silent, that has none, or whose
end cannot be found, is in neither count.

**The fix.** Repair is idle only if the survey behind the first sentence has also accounted for every session, and can reach them all. Otherwise the line says so.
Lost blocks still do not count, because no wait mends them.

**Tests.** `RepairIsIdle.*`, in which repair is idle again once the nodes are back or have been replaced.

**The cost** (reasoned). Repair is not idle in the seconds before a silent node counts as down, nor while a manifest is damaged.
