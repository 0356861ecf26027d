# H510: a verdict waited for a node that was already presumed dead

Seed 41103209977 read a block that five failed racks had destroyed earlier, just as the operator stopped one of its former holders. The read
was still waiting 8.3 s later. The guarantees promise *lost for now* once the other nodes presume the silent one dead, which takes about 6 s.

The proof of a loss asks the handle's view whether a silent witness is presumed dead. Nothing read that view again while the proof ran, so it
always waited its full 9.5 s. The read now reloads the view twice a second, from the proof's third second on. The reads of one handle share
those look-ups.

`SilentWitness.DelaysAVerdictOnlyUntilItIsPresumedDead` took 9.5 s before, and now takes under 8.
