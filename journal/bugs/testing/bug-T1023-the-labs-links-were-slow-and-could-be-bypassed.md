# T1023: the lab's fast links carried less than their rate, and a resume could bypass its link

**How it showed.** A bare reader took 1.07 times the wire time at 2 Gbit/s, 1.19 at 6.25 and 1.12 at 10, where headers explain 1.05 (measured, 5 rounds on ten busy cores).
And one resume took 0.98 of its wire time, which no link can do. So the lab was unfair in both directions.

**Cause.** From about 4 Gbit/s, the bucket of `tbf` held little more than one offloaded packet. When its timer was late, the bucket was full, and that time was lost.
And a holder on the reader's own host was reached over loopback. With 30 nodes a quarter of all resumes have one among their eight, and with 4,000 hardly any (reasoned).

**Fix.** The bucket holds 0.5 ms more. With that the same reader took 1.05 at each of those rates (measured). The price is that 0.5 ms of bytes pass free, which is 1.6 MB at 25 Gbit/s.

Packets between a host and its own node's port are routed out of `eth0`, and the switch port sends them back in hairpin mode. The wire time already counted all of a resume's bytes on its link,
so it needed no change. Other ports stay local, so that a node reaches the etcd member on its own host as it really would.

**What is left.** A holder in the reader's own rack still skips the uplink. That matters only where the uplink is the limit, as in storm.toml. And a node that calls itself now pays for its link.
The fleet simulator still lets a host reach its own node for free, which is right for the thousands of nodes that it is for, and flatters its runs of small workloads.

**Tests.** `test_a_fast_links_bucket_makes_up_for_a_timer_that_is_half_a_millisecond_late` and `test_a_host_reaches_its_own_node_over_its_link_and_its_other_ports_directly`.
