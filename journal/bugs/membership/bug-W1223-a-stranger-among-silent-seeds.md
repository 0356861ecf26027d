# W1223: with bare seeds, one stranger outvotes any number of silent seeds (open)

An independent test of real processes, by a model, stopped all nodes of a cluster and gave one of their addresses to a node of another. A new client with three bare seeds then read the other
cluster's session of the same name. With the cluster's id in the seeds, or a name that differs, it said *unavailable*. With TLS or tokens, the other cluster must also admit the client.

**The cause.** Once all seeds have been asked, any lead will do. A client cannot tell this story from the promised one in which only one of its seeds is alive.

| A cure (all reasoned) | Why it was not built |
|---|---|
| Most of the listed seeds must agree | A resume would fail when three racks take two of three seeds, which is the main job |
| A lone seed must know the other seeds as members | Seeds are often names or balancers, which are no member's address. Replaced machines are no members either |
| The client remembers the id in a file | A new host has no such file, and a cluster that is founded again would be refused |

**Why no cure can be whole.** Bare seeds are only addresses. A user who lists the same addresses and means the cluster that answers there sends the same bytes and gets the same replies, and must be served.
With one seed, or with most of the addresses passed on, there is not even a vote to doubt. So the options above only trade this wrong answer for refusals of correct programs, which the guides of 0.2.0 and 0.3.0 have taught.

The id in the seeds is the cure, and `status` and `up` print seeds with it.

`BareSeeds.LeadToNoOtherClusterWhileTheirOwnIsDown` is expected to fail.
