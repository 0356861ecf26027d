# H907: repair cannot always use the last racks that have room (open)

**Found by** repeated runs of CI. `test_repair_says_that_it_is_stuck_and_ends_once_other_racks_have_room` timed out, and 2 of 72
more runs were still stuck after 170 s.

**How it shows.** A full cluster of 14 racks loses two. Repair fills the others' reserves, and the two return empty. A few blocks
of one session stay short of a fragment. `status` and `ok-to-stop` say so.

**Cause.** A block has one fragment in a rack. The session's extent has a slot in both racks, and those have their fragments of
these blocks. All other nodes have no free byte. Other sessions could give up spare slots there for their slots in the two racks,
but nothing moves a fragment between the slots of an extent. The simulator shows it in 4 of 243 seeds, with 4 MiB on each node,
sessions of 40 blocks of 50,000 bytes, no grace, and an outage of 30 s.

**What was tried.**

| Change | Outcome |
|---|---|
| Retry before the ban of a full node ends | A wrong guess: a story built for it passed without the change |
| Give a rack with room only the slot that the short blocks lack most | 2 of 255 seeds still fail, which proves no gain |

Neither was kept. The cure would be to move such fragments back.

**Test.** That test. Its timeout is expected only if each stuck session lacks memory, and has a narrow extent in both racks.
An independent reading, by a model, found that wider than the bug, since it does not ask who has the short blocks' fragments.
No report tells that. So the test also demands what follows from it: at least three racks have no room, and every block reads right.

**How steady that test is** (measured, ten at a time on a loaded machine). Of 48 runs, 47 were repaired within 84 s of the racks' return, where the
test allows 300. The other was stuck for good, and the test knew it for this bug: 11 racks were full, and a narrow extent had a slot in both of the others.
So had the two that stayed stuck among 400 simulated seeds with outages of 30 to 60 s. Of 400 with shorter outages, none did. `LastRoom.*` has one of those seeds.

A second look found no small cure (reasoned). Trimming keeps the lowest slots whatever room their nodes have, and the sessions that could make room are
whole, so their stewards do not know of the shortage. Both would have to change, in the code that frees fragments.
