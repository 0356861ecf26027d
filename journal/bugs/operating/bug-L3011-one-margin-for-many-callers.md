# L3011: three callers of `ok-to-stop` each got a yes

An independent test of the faults that the documents admit, by a model, found it in `39d4699b`. Three machines asked before their own reboots, as a timer for updates does, and up to 23 of 60 bulk blocks were lost.

**The cause.** The answer reserved nothing, so it was used after the other callers had spent the same margin.

**The fix.** A yes holds its rack's place until the nodes that it names have restarted or are down, or for five minutes (`places.h`). From their stop on, the survey's own objections take over.
The first members by name remember the place, one in each of tolerance + 1 racks. A caller asks them in that order after its survey, and with the survey's view, so the first decides between callers, and none gets a place on an outdated answer.

| Option | Why not |
|---|---|
| A key in etcd | A full etcd takes no write, and somebody would have to delete the key. The members can tell for themselves that a node has restarted |
| All members remember it | A third pass over thousands of nodes. Every survey asks all, so one copy that is left is enough |
| `/readyz` and `status` heed places too | A node would not get ready while its neighbour has yet to restart, for which a tool may be waiting |

**What it cost.** Up to four more round trips for a yes. A caller that gets a yes and stops nothing holds up the other racks for five minutes, so there is `--only-ask`.

**Tests.** `HeldPlaces.*`, and `test_a_yes_holds_the_racks_place_until_its_node_has_restarted`. The campaign's operator holds places too.

**Still open: L4110.** `/readyz` stays at 200 once it has said so, and a tool that looks only after other racks have failed reboots with no margin left. It could survey again whenever the members have changed. But then every node would be unready during every repair, and whatever routes by that probe would drop a cluster that serves. That needs a second endpoint, and was not tried.
