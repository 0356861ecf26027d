# H820: a client that had been jammed called healthy holders silent

**How it showed.** In one [run of an overload](../flow/bug-H70-H71-overload.md) a call ended as *lost for now*, and the promise was weakened to allow that. A model then wrote the story for the
simulator: a jam of 13 s, after which six connections stay quiet for another 13 s, as TCP's doubled pauses can make them.

**The cause.** A holder was given up 3 s after the jam, or after 19 s of it, although all other nodes heard it.

**The fix.** Silence that the others do not confirm counts only from 19 s after the last sign of the process's own jam. By then TCP has sent again or given the connection up.
The limits have lost their exception. Never giving up a holder that others believe alive lost, because a few survivors cannot confirm the deaths of all the rest ([H105](bug-H105-sixteen-survivors.md)).

**What it cost.** A client that is both jammed and cut off from a holder times out, where it got a verdict.

**Test.** `Strain.NorAHolderWhoseConnectionComesBackLongAfterTheJam`. The run on real processes was not repeated.
