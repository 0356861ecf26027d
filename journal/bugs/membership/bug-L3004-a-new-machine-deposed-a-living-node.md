# L3004: a new machine deposed a node that only it could not reach

An independent test of the faults that the documents admit, by a model, found it in `39d4699b`. Machines that started under the names of running nodes, and could not reach those, made blocks *lost*, and two owners each had block 1 acknowledged.

**The cause.** One unanswered ping was enough to take a name, and the member that had it then counted as departed.

**The fix** came with [R23](../../../docs/internals/protocol.md#r23), before the find was known: a node with a new folder gets a member's name only after `forget`, or with `--replace`. Both of the finder's stories pass on it unchanged.

`--replace` is the operator's word, and still makes the old member depart after only the newcomer's own ping. With `replace = true` for good, that word is given in advance. To displace the member instead would need a record for it beside its successor's, under the same name.
