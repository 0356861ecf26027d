# L701: with one of nine racks dead, single reboots lost every session

A model that read the code of `7c022a74` suspected it, and the simulator showed it.

**How it showed.** One of nine racks died and was not forgotten. The other nodes rebooted one at a time, ten minutes apart. The session lost its majority and its blocks.

**Cause.** Only a roll gives a node its vote back, or refills its slot of the open extent. A roll needed nine racks. The code for eight was used only once the ninth had been drained or forgotten.

**Fix.** A roll uses that code whenever it gains a vote by it. It has the full tolerance, and the same majority.

**What the first form missed.** The steward asked for such a roll only for a holder that answered. An independent test of the real programs, by a model, replaced machines in place of rebooting them, and every
session lost its majority. The steward now counts votes, as the gateway does.

**An option that lost.** To use that code for every roll while a rack is down would also keep a full extent from stopping writes (H602). But each restart of a rack would then make whole extents cost a third more.

**Cost.** Until that extent is full, a critical byte in it takes 3 bytes and a bulk byte 2, in place of 2.33 and 1.67.

**What remained** was [L702](bug-L702-votes-beside-dead-racks.md).

**Tests.** `FewestRacks.*` fail without the fix.
