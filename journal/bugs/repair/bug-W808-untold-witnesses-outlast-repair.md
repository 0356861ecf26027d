# W808: `ok-to-stop` allowed a stop after which resumes waited

An independent test of the real programs, by a model, found it.

**How it showed.** After two power cuts all machines were back, and repair was idle. One was stopped with `ok-to-stop`'s consent, and resumes said *lost for now*.

**Cause.** A revival tried only once to tell its witnesses (R18). After that each resume depended on the nodes of an extent that the session had left, and no verdict of safety knew.

**Fix.** The steward tells them and empties the list. Until then the session counts as short, and as stuck if they do not answer.

**Cost.** One linearizable read and one write for such a session. A steward may repeat what a reviver is just doing.

**Test.** `UntoldWitnesses.AllowNoStopUntilTheStewardHasToldThem`.
