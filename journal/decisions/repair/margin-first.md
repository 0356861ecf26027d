# The margin first, and all else at a pace

**Problem.** A damaged session was rolled and given new holders before any byte was rebuilt. So in a large failure a block waited for its session's turn at etcd, and
behind all the requests that other sessions' rolls took. Those requests were not paced at all: each steward ran 16 passes in a closed loop, and nodes served them like clients' votes.

| Measured on `39d4699b`, one run each, with 7,000 idle sessions | Resumes' p50 and p99, ms | Reads' p99, ms |
|---|--:|--:|
| 32 quiet cores, after repair | 32, 46 | 7 to 12 |
| 32 quiet cores, during repair | 70, 96 | 23 |
| 8 cores, during repair | 256, 568 | 179 |
| 8 cores; nodes queue stewards' requests as idle work | 93, 302 | 70 |
| 8 cores; 100 ms between a node's passes | 34, 101 | 40 |

A paused cluster still made 1,642 rolls and 5,115 passes in 30 s. The return of a zone had all 1,348 sessions spread again at full speed.

## What was done

**Spare slots first.** A session that would have to wait for its change of the manifest is rebuilt on its spare slots at once. That is the plan which a steward already made when etcd was down.
It waits if its turn or its gentle roll is more than 100 ms away, or if other damaged sessions are queueing. A session that lacks no fragment then lets those go first, once.

**A few sessions keep the old order.** Their roll takes milliseconds, their fragments land in the low slots so that readers decode nothing, and the clearance for a slot that has been
refilled asks one node where otherwise it asks all. This also left the many scenarios about moves as they were.

**Dead nodes that no record needs are replaced late,** after 10 to 20 minutes. A new holder would get only headers, for about 80 requests and two writes to etcd (reasoned from the counts).
If the node returns first, that is never spent. For a zone it means that no slot moves into the other zones, so its return has no second wave at all. The price is that an extent has no spare slots meanwhile,
and a second failure takes the old way.

**Trims wait until a returned node has lost its penalty.** Otherwise every return would trim the spare fragments, and every outage rebuild them, until the rack counted as flapping. A node that returns empty takes its slot again
if it would get only headers.

**The pace is at the source.** A steward pays 100 µs for each request that a step is expected to take, and starts no full pass while it is ahead of its share. The table above shows why:
queueing at the receiver defers only the handler, which is a fifth of the cost, and gained half as much as pacing. It would also lengthen the time between a roll's promise and its accept, in which the owner cannot write.
Since all stewards send to all nodes, a steward's share of its own thread is about each node's share, whatever the size of the cluster.

**Pause** now stops rolls, unless the vote could not outlast as many further racks as the cluster tolerates. Reboots during a long pause would otherwise lose sessions. Stewards still look at each session once after a change, at 3% of a thread,
because `status` would otherwise show nothing of what a paused cluster lacks.

**Racks with disks that fail together get no grace.** That is cheap now, since their slots are not moved, and a return only trims. A steward that has itself started within 45 s of the outage keeps the grace: after a site's power cut, the last racks
to boot look just like racks that have failed together.

## What it measured

With TLS on 32 cores that ran nothing else, without reading back. These are **single runs**, on a host that at times kept the cores waiting. None had a violation or a failed call.
The build also had the lean handshakes, so the gain in resumes is not repair's alone. Times are from the failure, and the end is the last roll.

| | Bound | `39d4699b`, as above | Now |
|---|--:|--:|--:|
| idle-thousands: resumes' p99, ms | 45 | 84 | 33 |
| Its reads' p99 over the settled one | 1.3 | 1.95 | **1.50** |
| Its last byte, and its end, s | 60 | about 17 | 11.6, 25.7 |
| zone-comes-back: resumes' p99, ms | 45 | 577 on 8 cores | 26 |

power-fast is held by the share of the thread that its bytes get, so spare slots alone gain it nothing. It was cut to 22 s, and only that share differs between the rows.

| Beside reads, repair's bytes get | Ends after, s (6) | Over its wire time (6) | Reads' p99 during repair, over the usual | In the worst 5 s (1.5) |
|---|--:|--:|--:|--:|
| **A fifth, as before** | 12.0 | 26.7 | 1.44 | 1.75 |
| 45% | 6.2 | 9.5 | 2.02 | 2.20 |
| 45%, and a third on a busy machine | 5.3 | 8.0 | 2.04 | 2.04 |
| 75% | 5.1 | 7.2 | 2.11 | 2.13 |
| 75%, half on a busy machine, and twice the window and the fetches | 4.9 | 6.4 | 2.50 | 2.50 |

Every share that meets the time breaks the promise that reads stay within twice their usual p99. So the fifth stayed, until [a trace showed other causes](others-reads.md).

## What lost

- **Spare slots first for every session.** Simpler by one condition, but a lone session would decode for ever and pay for a full clearance, to gain 20 ms after a grace of 45 s.
- **Replacing needless slots late for every session.** The first version did. Three scenarios showed lone sessions that kept a dead node's name for a quarter of an hour, for no gain.
- **Spare slots also for a holder that has come back empty.** On three full nodes that moved fragments from the empty node to the full ones, and used up the reserve that their rolls
  needed (`CrowdedRolls.FitHoweverOften*`). So spare slots stand in only for silent nodes, and not if the steward itself is full.
- **Spare slots for the open extent as soon as its vote's grace had ended.** That rebuilt what a disk still kept. It showed only once votes outlived a power cut, and no revival came first.
- **Refilling the low slots afterwards** would move every byte twice. Decoding three fragments of eight costs a reader 0.40 s for a GiB, against 0.39 (measured with a bare program).
- **Steward's requests in the background class.** They would need a second connection to each holder, and silence there says nothing of a node.

## What is left

Repair's bytes are still on the thread that serves clients.

A lone session whose roll meets an etcd that has just stopped waits 15 s before it turns to its spare slots, as before.
