# W873: a busy cache was called full

**Found by** an independent test of the real programs, by a model. It found H874 too.

**How it showed.** With 60 large imports at once, on disks that were less than half used, some failed as *full*, or idle sessions were evicted.

**Cause.** A store that had no buffer for an arriving fragment refused it as it does for a lack of room.

**Fix.** A node that has lately lacked a buffer, and whose disk has room for the largest block, answers *busy* in place of *full*. Carrying the cause with each request would be exact,
but the transport, the guard and the holder all know only an empty buffer.

**Cost.** For 10 s after such a lack, a tenant at its quota may be told *busy* too. `holder.full` still counts these refusals.

**Test.** `Disks.WhoseBuffersAreAllInUseAreBusyAndNotFull`.

## H874: `up` over a stopped cluster with disks

It failed if the program had moved or the folder of logs was deleted, and it dropped `--tls` if the cluster had none. It now uses its own program in place of one that is gone,
makes the folder, and refuses that flag: `test_up_starts_its_disks_without_their_logs_or_program_but_never_drops_tls`.

## H915: that fix hid nodes from `down`

An independent test of the operator's tools, by a model, moved the program while two nodes ran. `up` then rewrote their recorded command lines, by which `down` finds them, so they went on running.
Now no command line changes. `up` and `restart` start another program under the old one: `test_down_stops_old_and_new_nodes_after_the_program_has_moved`.
