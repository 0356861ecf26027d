# L3020: `put --replace` undid an acknowledged `set_ttl`

An independent test of real processes, by a model, raised a session's time to live every 5 ms beside the command. The new session had an earlier time in 10 tries of 10, and so would have expired early.

**The cause.** The command copied the time before it published, and the old owner went on until the mark was closed.

**The fix.** The transaction that names or renews the heir copies the time from the old manifest, if the publisher asks for that with `keep_ttl`. `set_ttl` was already acknowledged only once that manifest had the time. It now also
waits until the manifest has no heir that is due, and settles the replacement as other calls do. So a time is either copied or not acknowledged. No mark has the copied time, so an expiry looks for a later one in the manifest
that it reads anyway, and the publisher's handle refuses `set_ttl`.

| Option (all reasoned) | Why it lost |
|---|---|
| The replacement names the time, and starts again if that differs | An owner that keeps changing it starves the publisher |
| The command fences the old owner first | A failed command would have changed the session |
| The command sets the time afterwards | It may die before that |

**What it costs.** A `set_ttl` waits while a replacement of its session waits for the draft's nodes.

**Tests.** `Replacement.ThatKeepsTheTimeToLiveHasTheLastOneThatWasAcknowledged`.
