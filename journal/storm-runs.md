# Storms on `92fa5830`, beside 0.2.0

**Small pages resume eleven times as fast, and a crowded link no longer starves readers. No storm on fast links meets all its bounds,** and
in power-fast the working sessions fare worse than before.

These are measured with TLS on 32 virtual cores of an EPYC without AVX-512, with seeds 7301 to 7303, in turn with `8134435`.

| Median (worst) of three | 0.2.0 | `92fa5830` | Bound | |
|---|---|---|---|---|
| storm-fast: resume p99 over the wire's time | 2.03 (2.58) | 1.68 (2.31) | 1.2 | **missed** |
| others' read p99 in the worst 5 s, over its usual | 2.03 (2.60) | 1.85 (2.07) | 2 | **missed once** |
| storm-pages: 768 MiB in pages of 72 KiB, ms | 5,464 (6,154) | 478 (506) | 450 | **missed twice** |
| odd pages, ms | 532 (700) | 169 (178) | 200 | met |
| others' reads over their usual | 2.27 (4.24) | 1.89 (2.16) | 3 | met |
| storm-mixed: 3 GiB at 100 Gbit/s, ms | 978 (1,065) | 681 (783) | 400 | **missed** |
| middling resumes, ms | 496 (621) | 147 (173) | 150 | **missed once** |
| tiny resumes, ms | 110 (209) | 104 (113) | 100 | **missed twice** |
| others' reads, ms | 16 (47) | 11 (13) | 30 | met |
| storm-crowd: resume p99, ms | 1,160 (1,211) | 823 (2,548) | 350 | **missed** |
| others' reads, ms | 631 (781) | 371 (2,154) | 80 | **missed** |
| `read_during_settled` | 7.0 (7.8) | 9.7 (14.6) | 1.5 | **missed** |
| crowded-link: others' reads, ms | 1,576 (1,648) | 181 (237) | 400 | met |
| resume p99 over the wire's time | 1.17 (1.22) | 1.28 (1.37) | 1.4 | met |

power-fast ran only twice on each, with the first and third seed on 0.2.0, and the second and third on `92fa5830`.

| Both runs | 0.2.0 | `92fa5830` | Bound | |
|---|---|---|---|---|
| Others' reads over their usual | 1.32, 1.42 | 1.83, 5.25 | 1.5 | **missed** |
| Their appends, likewise | 1.97, 1.37 | 1.85, 2.72 | 1.5 | **missed** |
| Resume p99, ms | 466, 455 | 278, 1,276 | | |

## What these runs do not show

- **Correctness, in every workload.** No call failed. But on `92fa5830` the checker counted 57 to 1,334 violations in every run but crowded-link's, and only the counts were kept. That commit's probe
  did not unpack manifests, and so reported two slots in one rack for sound extents (mended by 02c5fb0d). On `f956add4`, the same seeds of storm-mixed and storm-pages had
  **no violation and no failed call.** Their largest resumes took 782, 689 and 649 ms, and 553, 413 and 445 ms. The other workloads were not run again.
- **The full workloads.** Events were moved to between 3 and 5 s, the runs ended after 8 to 18 s, and `--quick` neither awaits repair nor reads everything back.
  storm.toml did not fit into the time. In storm-fast the whole state took 1.26 to 1.79 times the wire's time on 0.2.0. Here it took 1.41 and 5.37, and the
  third run gave no figure, and a read amplification of 1.17.
- **A quiet machine.** In a round of three minutes, the virtual cores waited for the host for 2, 315 and 96 s with 0.2.0, and 467, 115 and 250 s here. The lab's own lag
  was 78 ms in the worst run of storm-crowd, and 16 ms in that of power-fast. Otherwise it was 0.6 to 5 ms.
- **Quite the same client.** Both load generators had [the faster check of blocks](watched-sockets.md). Only the newer one takes a stream's ready blocks by `next_if_ready`, which 0.2.0 lacks.
