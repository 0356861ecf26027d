# Calibrating the fleet simulator on fast links and real machines

## The problem

The simulator agreed with real runs [on slow links](lab-simulator.md), where the wire decides. Where the processor decides, it did not. It had
resumes in `power-fast.toml` at half of their real time, and could not show a machine that 20 nodes saturate. The aim was 25%.

## What the model lacked

| Real behaviour | Model |
|---|---|
| A busy client spreads its work on bytes over threads | The same rule for adding a thread, and that work is divided by their number |
| Repair gets at most half of a node's thread, and gives way to requests | The same shares |
| Processes share a machine's cores | Work takes the first free core of its machine |
| A new connection costs round trips, and a node keeps only 512 | Both are modelled |
| A thread is sometimes held up for milliseconds | One wake-up in fifty waits |

No one set of costs fits both a lab whose switches run on the senders' cores and machines behind a tunnel, and neither is the customer's fleet. So there are three.
The usual ones, in `lab/fleet/costs.h`, come from [micro-benchmarks](fleet.md#making-it-fit) and give each process its own cores. The two in `lab/fleet/costs/` were
**fitted by hand**, in eight attempts for one and two for the other, to the runs marked *fitted* below. Only the other runs test them.

Each cell is measured / simulated, in ms unless it says otherwise, and is of one run. Bold is more than 25% off. The simulator ran the code of `a4cbb0d`.

## One machine, fast links

    tools/lab run workloads/storm-fast.toml --seed 1 --quick --set duration=19s --set event.0.at=6s \
      --set event.1.at=6s --set event.2.at=6s      # and with --sim --costs lab/fleet/costs/one-machine.toml

The fitted runs are of `fd40f1d`, and the others of `e9470a4`, on an idle machine of 32 cores.

| | storm-fast 1, fitted | storm-fast 2, fitted | power-fast 1, fitted | storm-fast 11 | storm-fast 12 |
|---|--:|--:|--:|--:|--:|
| Resume p50 | 113 / 105 | 86 / 100 | 188 / 200 | | |
| Resume p99 | 372 / 316 | 312 / 305 | 219 / 205 | 379 / 310 | 338 / 315 |
| Full state p99 | 1,835 / 1,675 | 1,847 / 1,653 | | 1.34 / 1.13 of wire | 1.29 / 1.20 of wire |
| Repair ended, s | | 9.3 / 7.5 | 7.2 / 6.3 | | |
| Read p50 before | 2.2 / 2.4 | **1.9 / 2.4** | 3.1 / 3.0 | | |
| Read p99 before | 5.9 / 5.4 | 5.0 / 5.3 | 7.2 / 6.2 | 7.3 / 5.5 | 5.7 / 5.5 |
| Append p99 before | 12.6 / 11.9 | 10.5 / 11.2 | **14.3 / 10.7** | 12.0 / 11.8 | 12.6 / 12.0 |
| Read p99 during repair | | **9.0 / 5.6** | **16.6 / 10.5** | | |
| Read p99 in the worst 5 s | **13.1 / 6.2** | **15.7 / 7.5** | **20.0 / 11.4** | **13.0 / 6.6** | **14.5 / 7.8** |

With the usual costs, seed 1 has a resume p99 of 215 ms in storm-fast and 101 in power-fast, and repair ends after about 4 s.

## 20 machines, each a rack of 20 nodes

    tools/lab run workloads/scale/fleet.toml --seed 1 --sim --costs lab/fleet/costs/virtual-machines.toml \
      --set cluster.racks=20 --set cluster.link=10Gbit --set cluster.rack_uplink=2500Mbit \
      --set group.storm.sessions=315 --set group.working.sessions=5685

The fitted run lost one rack, and had a storm of 100. The real ones are runs 2 and 6 of [real-fleet](real-fleet.md), on slightly earlier code.

| | one rack lost, fitted | three racks lost |
|---|--:|--:|
| Resume p50 | 1,841 / 1,932 | 9,464 / 8,740 |
| Resume p99 | 2,642 / 2,155 | 13,180 / 10,710 |
| Full state p50 | 2,504 / 2,406 | 13,790 / 12,940 |
| Repair began, s | 4.0 / 4.0 | 11 / 13 |
| Repair ended, s | 100 / 98 | **127 / 66** |
| Read p50 before | 5.6 / 6.3 | 5.5 / 6.3 |
| Read p99 before | 17 / 21 | 21 / 21 |
| Append p50 before | **9.5 / 14.6** | **9.4 / 14.8** |
| Read p99 during repair | **441 / 176** | **191 / 388** |
| Read p99 in the worst 5 s | 1,042 / 1,236 | |
| Failed calls | 0 / 0 | **149 / 0** |

## 200 machines

This used the same costs and links, and the code of `182940c`. The simulated run was cut to 12 s, with the fault at 4 s, so it says nothing of repair.

| Resume p50 | Resume p99 | Full state p50 | Read p50 before | Read p99 before | Connections of a node |
|--:|--:|--:|--:|--:|--:|
| **2,855 / 1,449** | **4,655 / 2,102** | **5,135 / 2,014** | **11.9 / 6.9** | **69 / 21** | 1,198 / 1,147 |

The real machines' reads took twice as long as among 20, even before the fault, and the model has nothing that would cause that. Their tunnel may cost more with ten times the peers.

## What to trust

**The aim is met for resumes on one machine and on 20, where they agree within 20%. It is missed on 200, and for other sessions' tails after a failure.** On one machine the simulator has
those tails at half of their real value, and on 20 machines it is off by a factor of two either way. It also ends a saturated cluster's repair twice as soon. We did not trace why. Likely causes
are that it drops no packets, and charges a steward's planning nothing.

The older runs on 25 to 200 machines of one node each were not used, since the data path has changed since.
