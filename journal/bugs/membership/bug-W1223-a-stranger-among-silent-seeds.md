# W1223: with bare seeds, one stranger outvoted any number of silent seeds

An independent test of real processes, by a model, stopped all nodes of a cluster and gave one of their addresses to a node of another. A new client with three bare seeds then read the other
cluster's session of the same name. The cluster's name does not help, since both may have the default. With TLS or tokens, the other cluster must also admit the client.

**The cause.** The client was never told which cluster is meant. One live seed among silent ones looks the same whether it is a stranger, or the last that three dead racks have left. So
every rule for bare seeds either answers wrongly in the first case, or fails in the second, which is the main job.

| A cure (all reasoned) | Why it lost |
|---|---|
| Most of the listed seeds must agree | A resume would fail when three racks take two of three seeds. A single seed still misleads |
| A lone seed must know the other seeds as members | Seeds are often names or balancers, which are no member's address. Replaced machines are no members either |
| The client remembers the id in a file | A new host has no such file, and a cluster that is founded again would be refused |
| Demand a name | Names repeat |

**The fix.** `find_seeds`, through which every interface goes, refuses seeds without the id, and says how to get it. So the mistake shows at the first `connect`, and not during an outage. The id may
stand in `SHARDKEEP_CLUSTER` instead. `status` still takes one bare address, and shows that machine's id. The commands' vote among seeds is gone, and so is their list of those that needed a name.

**What it cost.** One step of the upgrade. We first left the bug open to spare users that, which was the wrong trade.

**What remains.** `SeedPoll`'s vote now serves only the simulator's clients. Removing it shifts every simulated seed, so that is a change of its own.

**Tests.** `test_seeds_are_refused_without_the_clusters_id`, `test_no_command_trusts_bare_seeds` and `SeedsWithTheId.LeadToNoOtherClusterWhileTheirOwnIsDown`.
