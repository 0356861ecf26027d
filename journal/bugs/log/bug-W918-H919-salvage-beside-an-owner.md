# W918 and H919: a salvaged handle beside a live owner

**Found by** an independent test of the core, by a model. Neither needs a fault.

## W918: it called healthy blocks *lost for now*

**How it showed.** A handle was opened with `salvage` while the owner compacted. Once the old extent was freed, reads gave *lost for now* and advised a resume, and a stream
with `skip_lost` passed a healthy block. That showed in 3 of 3 runs, and never with a plain `open`.

**Cause.** [W623](bug-W623-a-salvage-called-a-healthy-block-lost.md)'s fix looks at the session again before a verdict, but two of the five verdicts went around it. A salvaged log keeps
its note of a compaction for ever.

**Fix.** All verdicts look again. A block that has moved is *unavailable*, with the advice to read the session again.

**Test.** `CompactedBlock.IsNotCalledLostByAHandleThatWasSalvagedDuringTheMove`.

## H919: its stream does not hold its version

The version is that of the open, and the hold begins with the stream. An overwrite in between ends the stream as *unavailable*: in 1 of 12 runs of `get --salvage` beside 50
overwrites a second. The answer is safe, but it blames failed nodes.

**Fix.** The hold goes out before the salvage reads the mark, and lasts five minutes, as an idle stream's does. It ends at once if the end is lost, since nobody can write then. Making such a handle an
ordinary reader was rejected (reasoned): it would fail if the majority went during the salvage.

**Test.** `SalvagedStream.OutlastsAnOverwriteSinceTheOpen`.
