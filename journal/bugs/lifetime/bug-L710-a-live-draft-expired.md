# L710: a live draft expired after `set_ttl`

**How it showed.** A draft was given three seconds to live, and was gone at its `publish`. Found by an independent test of the real programs, by a model.

**The cause.** Its next touch was still timed for the old time to live, up to ten seconds ahead.

**The fix.** The touches take the new pace as soon as the new time is proposed. It costs one touch.

**Test.** `Draft.OutlivesATimeToLiveThatIsSetLater`.
