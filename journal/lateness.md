# Lateness: one verdict, one budget, and nothing sent twice

**Outcome.** A process judges each peer and itself in one place, pays for every reaction to lateness from one budget, and
leaves lost packets to TCP. A starved machine that used to stay collapsed is timely again within seconds.
[The page on lateness](../docs/internals/lateness.md) describes the design.

## The problem

Two of [200 real machines](real-fleet.md) fell behind and never recovered, and [pacing the dials](connections.md) did not
cure it. It reproduces on one core that carries six nodes, 20 clients and a tunnel for their packets. That core is 80%
idle. After ten seconds with an eighth of it, `c66b8df` finished no call for the next 50 s, opened 1,300 sockets a second,
and failed 1,059 calls.

Every stage had its own timeout, and each timeout sent more: a hedge, a ping every 0.5 s, a search, a reload of the manifest, a
new ballot, a roll. Below them, a retransmission timeout of 20 ms sent packets several times, and a user timeout of 3 s replaced
slow connections with new handshakes. No single one of these sustained the collapse.

## The options

| Option | Why not, or why |
|---|---|
| One more limiter, for the reaction that costs most | The dialler had three already, and the load moved to the next reaction |
| No reaction to lateness | It stays timely under strain, but a dead rack then stops every call |
| Longer timeouts | They slow the main job, and any fixed one is too short for some overload |
| **Verdicts, a budget and a patience that all reactions share** | Chosen |

Three things then turned out to be removable.

- **Resending.** Over TCP a request is never lost unless its connection is. So the timeouts of rounds, listings, pieces and
  fragments went, and one ping behind an old call replaces them all.
- **The dialler's limiters.** With one socket for 20 s, there is nothing to pace.
- **The gateway's own memory of timeouts.** Placement asks the same verdicts.

## What failed

- *A counter that late answers raise and timely ones lower,* as in Lifeguard, was rejected on paper. After a failure the timely
  answers come first and the late ones together, so 15 dead peers of 100 would look like our own fault. The verdict therefore
  looks at the peers that were *asked* last.
- *"Timely" relative to the usual round trip* would make every answer timely in a steady overload, and the budget would never
  empty. The budget uses a fixed 0.1 s. The verdicts stay relative, or a busy storm would take 6 s to see a dead rack.
- *The window alone did not hold back new reads.* A read of silent holders has nothing in flight. In a simulated partition all
  333 waiting reads began, searched, and were read again, which cost 58 requests for each call after it healed, against 20
  as usual. With at most 16 in progress while the process blames itself, it was 34, most of it the backlog itself.
- *Putting off a listing made a gap look lasting.* The wait for missing headers counted time, although the budget had kept it from
  asking. It now waits for each holder's answer or failure.
- *Slower accusations hid the false alarms* that keep a block from being called lost. The calm that a presumed death needs now
  begins when accusations are prompt again.
