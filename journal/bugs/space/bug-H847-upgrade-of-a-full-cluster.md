# H847: a full cluster does not get ready after the upgrade from 0.2.0

**Open.** Found by an independent test of the real programs, by a model. Nothing is lost, and the nodes serve.

**How it shows.** 0.2.0 stored a block that was demoted inside its window as bulk. It is now critical, so repair adds its parity. In a full cluster that uses up repair's reserve,
`status` says `STUCK`, and `/readyz` answers 503 until memory is freed or added.

**What was considered** (reasoned, none built).

| Option | Why not |
|---|---|
| Only the parity that the tolerance needs, and not the spare fragment | That is still a tenth more with 14 racks, against a reserve of 5% |
| Ready in spite of them | `/readyz` would call blocks whole that do not have their tolerance |
| Ready only on nodes that have kept their arena | No reboot would be misled, but the upgrade's last step would end without the parity that it waits for |
| They stay bulk | No record says which release wrote it, and 0.3.0 has promised that such blocks are critical |

The parity needs memory that the cluster does not have. So the upgrade's steps must ask for room first, or for freeing some afterwards.

Each such block gains two fragments. That is a fifth of the memory that it takes with 14 racks, and two fifths with nine.

**Test.** `test_a_full_cluster_gets_ready_after_the_upgrade`, an expected failure.
