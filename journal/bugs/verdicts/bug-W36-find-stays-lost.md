# W36: `find` stayed *lost* after the headers had returned

**How it showed.** An open handle whose name was in a gap said *lost* for good, unless somebody read a hidden block. So did
`info` and `list`. It was noticed in the code, and confirmed in the simulator.

**The cause.** These calls answer from the handle's view, and only a read asked for missing headers again.

**The fix.** Such an answer starts that search in the background. The calls themselves do not wait, since callbacks and asyncio
make them. So the first one after the holders' return still gives the old view, and one that comes a moment later succeeds.

**Tests.** `LostHeaders.ANameComesBackWithoutARead`.

**The cost** (reasoned). A caller that polls keeps one listing of the gaps under way.
