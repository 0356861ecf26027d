# H186: a new client misses the only live seed of a long list

**How it shows.** With one live seed and 161 that refuse, the first call of a new client was *unavailable* after 30 s in 6 of 10 tries. With 60 it always succeeded, within 10 s.
The audit saw the same in 2 of 18 calls with three live seeds among 150, one of them by `shardkeep ls`. Independent testing found it on real processes, on `91c40b6`, and `8134435` does the same.

**The cause** (by reading). Without a vote, the poll stops at 32 seeds, and the client tries only a few more between its pauses.

**The fix.** A request that has heard from no gateway for a second or two has the whole list pinged, in the groups that the poll uses, and asks the first seed
that answers. Letting the poll go on would not have been enough: a client with the cluster's id has no poll, and nothing told the request which seed had answered.

**The cost** (reasoned). While a whole cluster is down, a client with a call under way dials up to 100 seeds a second.

**Tests.** `test_a_new_client_finds_the_one_live_seed_of_a_long_list` and `TwoClusters.AClientFindsTheOneLiveSeedOfALongList`.
