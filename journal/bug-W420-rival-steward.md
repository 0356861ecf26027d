# W420: a steward that has missed a move calls a window protected (open)

[The design](class.md) left this case as reasoned only. It is real, and `RivalSteward` shows it in the simulator.

## What happens

1. The steward is paused for four seconds. Another node takes over, and begins to move the spare slots of a sealed extent, here for a drain.
   Hints go only to members that are up, so the first is not told.
2. The blocks are bulk, so the clearance needs none of their fragments on those slots. The swap that ends the moves is sent, and etcd is slow.
3. The first steward is back, and etcd has not answered it yet. The owner truncates. That steward adds the parity on the old holders, and says *protected*.
4. The swap arrives, and the window is on ten racks where eleven were promised.

The change of the manifest brings a pass, which adds the parity again. So data is lost only if three racks fail before that. If the returning steward
reaches etcd, it learns of the moves, and the verdict is right. Four runs of 150 s on real processes, with drains, pauses and a stalling etcd
at random, gave 1,646 such verdicts, and a count of the fragments found no wrong one.

## What could mend it

All are reasoned.

| Option | What it costs |
|---|---|
| Read the manifest from etcd before a verdict on sealed extents | A read for each such truncation, and none of them is called protected while etcd is out. R2 promises that it needs no etcd |
| A holder remembers that a clearance has listed it, and says so in later listings. The clearance checks the length after its listing, as a trim does | A field on the wire, and a change of the model. It needs no etcd, so it seems the best |
| The successor tells the returning steward of the manifest | Little, but it is one more hint, and only makes the case rarer |
