# The baseline

The tag `baseline`, commit `60b5af80fcac076d80c3568f98715b82fa4250e7`, is the first at which
`workloads/storm.toml` ran from start to finish with no violation. Later versions are measured against it.
It has no repair, so those figures are null and blocks stay degraded.

    tools/lab run workloads/storm.toml --seed 1289682586 --json out.json

Measured once, on a virtual machine with 32 Xeon cores and 125 GiB, under BBR. Other work kept its load
average between 40 and 50 meanwhile, so the times are an upper bound: for a fair comparison, run the tag
and the later commit by turns on a quiet machine (`--build`). A shortened run of a few commits
earlier, with another seed and less load, gave 2.9x and 1.4x where this one gives 4.1x and 2.4x.

The summary, without its table of single resumes:

```
client counters: directory.hedges=9  load.bytes_read=18140364800  net.bytes_received=18175107724
  net.bytes_sent=2782580599  net.dials=7488  net.redials=32911  owner.fenced=38  owner.rolls=128
  owner.stuck=7  peer.probations=853  read.hedges=1666  read.lost=361  read.searches=1777
  write.hedges=50  write.sent_again=5  write.short_of_target=35

node counters: catalog.compacted=9  catalog.left_silent_member=19  catalog.read_hedged=660
  catalog.resent_to_new_leader=9  catalog.swap_lost=20  collector.holdings_freed=406
  collector.proofs=181  gateway.agreement_failed=15  holder.served_bytes=28569763840
  holder.stored_bytes=14720958464  manifest_cache.reads=7653  membership.accused=11
  membership.down=293  membership.refuted=1  membership.rumours_sent=11605
  net.bytes_received=14785466038  net.bytes_sent=28661165195  net.dials=2234  net.redials=1706
  server.new_incarnations=48

ms                  n      p50      p99      max
resume             54   2092.7   7164.9   7164.9
resume_wire        54    693.2   1729.4   1729.4
resume_all         35  18241.4  25821.3  25821.3
resume_all_wire    35   4089.1  10651.4  10651.4
lost_verdict        7   8702.0  20203.3  20203.3
read before      1170     40.7     98.2    186.6
read during      2165     40.9     99.8    148.0
read worst_5s     350    180.9   3036.0   3157.8
append before     114     73.5    128.9    321.2
append during     205     70.5    123.8    166.0
append worst_5s    42     75.4    684.7    684.7

violations: 0
errors: total=0
blocks_lost: critical=0  bulk=90
blocks_lost_within_tolerance: 0
blocks_degraded_at_end: 2257
sessions_whole: 0.978
repair: bytes_failed=1779433472  wire_s=5.912
read_amplification: 1.002
memory_ratio: 1.376
node_overhead_MiB: 13.1
throughput_MBps: append=27.3  read=259.2
cpu_s_per_GiB: -
ratios: resume_over_wire=4.143  resume_p50_over_wire=3.019  resume_all_over_wire=2.424
  read_during=1.016  read_worst_5s=30.9  append_during=0.960  read_over_wire=1.214

expected                      value     bound
violations                        0     max 0     met
blocks_lost_within_tolerance      0     max 0     met
blocks_degraded_at_end         2257     max 0  MISSED
errors.total                      0     max 0     met
blocks_lost.critical              0     max 0     met
ratios.resume_over_wire       4.143  max 1.25  MISSED
ratios.resume_p50_over_wire   3.019   max 1.6  MISSED
ratios.resume_all_over_wire   2.424  max 1.25  MISSED
read_amplification            1.002  max 1.08     met
ratios.read_during            1.016   max 1.2     met
ratios.read_worst_5s           30.9     max 3  MISSED
memory_ratio                  1.376  max 1.36  MISSED
```
