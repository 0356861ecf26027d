# H507 and W530: two wrong refusals near a quota

## H507: overwrites were charged for the versions that they had freed

`test_a_stream_does_not_keep_a_tenant_at_its_quota` once had an overwrite refused. The first guess was that a busy machine had
kept the stream's fragments in use. That was wrong: the test passed 18 times of 18 on overloaded cores.

A node adds up what it admits for a tenant, and counts the truth again at most every 100 ms. Nothing came off that sum in between.
So a tenant that overwrote more than its spare room within 100 ms was told that its quota was used up. That takes a *fast*
machine, and no stream. With two fifths of a share in use, the 12th overwrite was refused in the simulator, and the 28th on real
processes. The test above needs 1.4 ms for each write to get there. Its error was not recorded, so that this was its cause is an inference.

| Option | Verdict |
|---|---|
| Count again before every refusal | A count walks all the tenant's slots, so a tenant could keep a node busy with refused writes |
| Let the client try again after 100 ms | It would limit overwrites to the spare room ten times a second |
| Take off what each release frees, by the holding's size before and after | Chosen. It is exact, and costs two look-ups |

What a steward frees, and a release that must first load from the disk, still wait for the next count.

An owner also kept up to seven superseded versions back, whatever their size, to release them together. It now releases at 4 MiB.

Test: `TenantTest.QuickOverwritesAreNotChargedForTheVersionsThatTheyFree`.

## W530: a tenant at its quota of sessions was told to add nodes

A node can refuse a slot for a quota at the probe or at the agreement. Only the probe's reason was kept. A busy gateway sends no
probes, so it said that the cluster was full. Both refusals now go through `NodeSearch::Constraints::exclude`.

Test: `TenantTest.EveryCreateOfABurstThatEndsAtTheQuotaIsToldSo`. Both tests failed before their fixes.
