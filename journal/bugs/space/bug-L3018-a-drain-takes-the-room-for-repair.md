# L3018: beside a drain, two racks lose bulk blocks of a nearly full cluster (open)

A check of the faults that the documents admit, by a model, found it on `39d4699b`.

**How it showed.** Racks 1 and 2 of 16 lost power. Rack 1 returned, another rack was drained, and rack 1 failed twice more. In 5 runs of 5, between 2 and 11 of 250 to 1,000 blocks were lost. None was without the drain, or at 60% or 80% full. `status` had warned.

**Cause.** Not traced to the end. The drain seems to take the room that the rebuild needs, and to put further fragments of the damaged blocks on the returned rack.

**Proposed cure (untried).** Make no voluntary move of an extent that lacks fragments. Drains then wait for repair.

**Test.** `test_two_racks_lose_nothing_beside_a_drain`, in [tests/processes/open](../../../tests/processes/open). On 0.4.0 it is undecided. In two runs on overloaded cores, 116 to 267 of the last 535 or so reads ended as *overloaded*, in the control too, and none as *lost*. That was not traced. With eight readers in place of 100, a further run read everything in 50 s, and 16 blocks had no margin left.
