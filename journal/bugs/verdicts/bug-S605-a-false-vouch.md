# S605: a tenant's false vouch delays the verdicts of all

**Mended only in part.** A tenant with a modified client says that it still gets a dead node's bytes. For two minutes, others' reads then time out in place
of ending as *lost for now*. The fix of [H506](bug-H506-bystander-of-a-flood.md) recorded that as its cost, and a model's review listed it as a bug.

**The fix, for a dead process.** Its machine refuses connections at once, which no flooded link does. A client whose calls have all failed so for 3 s now ignores
vouches for that holder. The test is `LiarAboutADeadHolder.DelaysNoVerdictIfItsMachineRefusesConnections`.

**No fix is possible for a silent machine.** Take two runs. In one, a holder sends a burst to tenant A, which takes 20 s to cross its link, and nobody else gets a byte meanwhile.
In the other, A gets that burst at once, the holder loses power, and A reports the same answers at the same pace. Every node and every other client sees the same in both.
In the first the holder is only slow, so tenant B must be given no verdict. Then B gets none in the second either.

| Option (all reasoned) | Why it lost |
|---|---|
| A vouch counts only for its own tenant | B is told *lost for now* in the first run, which takes no modified client. That is H506 again |
| The holder signs its answers | A has the signatures in both runs |
| One signed ticket a second, each good for one vouch | The whole burst has the same ticket, so the first run fails |

What is left costs time and no right answer. `FloodedLink.AClientThatLiesDelaysAVerdictOnlyToTenSeconds` stays as an expected failure.
