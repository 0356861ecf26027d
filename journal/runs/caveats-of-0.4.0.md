# Caveats that the documents gained between 39d4699b and 0.4.0

A model that wrote none of the product read `git diff 39d4699b 948a51a3 -- docs README.md CHANGELOG.md`. The tables show the state at that commit, and
the rows are those of [the promises](../../audit/PROMISES.md). The history is one commit, so the order of a run and a sentence can be read
only from the journal. G is docs/concepts/guarantees.md. Journal paths are under journal/.

## A. Added after a failing run: each is a bug

| # | Caveat | Where | Row | What the journal shows | On a list? |
|---|---|---|---|---|---|
| 1 | "A failure that comes during `publish` may count as coming after it" | G | P164 | bugs/lifetime/bug-L1541: both sessions lost in a real run; "only the documents changed" | L1541, but not in the known issues |
| 2 | An overtaken winner's handle "may show the length and the list of the later owner" | G | N3, P16, P89 | runs/promises-of-0.4.0: the checker flagged it, was loosened, and "the guarantees now mention that length" | **No** |
| 3 | A `snapshot` "may take another with the same label" | forks.md | N7, P7 | bugs/lifetime/bug-W1980: seed 7500760 failed; the oracle got an allowance, "the guide says so" | **No** |
| 4 | Resumes with a label "fail as *full*" after a reboot of nodes full of tiny sessions | limits.md | P49, P172 | bugs/log/bug-H1262: real run; the timeout became *full*, the resume still fails | **No** |
| 5 | A request held back by a proxy can undo later writes | http.md | N28, N29, P7 | runs/independent-tests-of-forks (W1852), bug-W1945 | W1945 |
| 6 | A process whose heap cannot grow "is aborted" | errors.md | P28 | runs/independent-tests-of-clients, H1257: "a limit, which the page on errors states" | H3040 |
| 7 | An owner's handle that has said *lost* "goes on saying that" after a recovery | errors.md | P20, P21, P34 | bugs/libraries/bug-W2000, runs/promises-of-0.4.0: "only the server was changed" | **No** |
| 8 | While a parent's end is lost, `status` promises no margin and `ok-to-stop` refuses | G | N11, P119 | bug-L1853: the first fix. Repair was added later, and this stayed. It errs on the safe side | L1853 (called fixed) |
| 9 | "Compaction may store a block twice" | forks.md | N13 | decisions/lifetime/forks-in-the-client, H1855: the price of that cure. Contradicts "a shared block counts once" | **No** |
| 10 | H7 "includes the repair of thousands of idle sessions ... with cores to spare"; 1.6 to 23 times | G, known-issues | P5, P46 | decisions/repair/others-reads, runs/benchmarks-0.4.0 | H7 |
| 11 | Duelling resumes on disks time out | known-issues | P26, P28 | bug-H1320: 6 of 1,200 seeds | H1320 |
| 12 | A restore under the old token can go unnoticed | known-issues, incidents.md | P39, P111 | bug-L1130 | L1130 |
| 13 | Bare seeds can reach another cluster | known-issues | P104 | bug-W1223 | W1223 |
| 14 | A lull of 3 ms; a bare answer can reach an earlier question | langgraph.md | P153, P154 | bug-W1570: 4 of 1,226 tests; "the guide now says so" | W1570 |
| 15 | Four kinds of program get `Fenced` only with this saver; an update's `thread_id` is a subclass of `str` | langgraph.md | N36 | independent-tests-of-clients, H1250: "the guide lists the rest" | **No** |
| 16 | Values changed in place can reach a late checkpoint | langgraph.md, CHANGELOG | P182 | bug-W1254, and the same run: tests "loosened", "two losses remain". Partly the decision for a thin saver, but N36 does not name P182 | **No** |
| 17 | A node stays with a lagging member of etcd; an overloaded machine may not recover; a flapping machine costs all nodes; failed calls with a million sessions | scaling.md, limits.md | P28, N42 | runs/seven-members | H3034; no ids in the known issues |
| 18 | A follower may learn of a change 5 s late | following.md | P196 | independent-tests-of-cold-votes: that test's limit went from 1.5 s to 5 s, "because the design has changed". No failing run is named | **No** (latency only) |
| 19 | A dead node stays in sealed extents for 10 to 20 minutes | CHANGELOG | P42 | The same table: two tests of `ManySessions` now demand less. bug-H1740 mended it for few sessions | **No** |
| 20 | A claim is *in doubt* if its session is deleted meanwhile | G | N3 | decisions/log/claims: 1 of 1,400 seeds gave a wrong *conflict*; the cure was *in doubt*, with no fault | **No** (mild) |
| 21 | A rollback may forget a resume that no write followed, on full or replaced slots | G | N1 | W1261 in decisions/log/claims: what its cure left. N1 allows it "if the documents say so" | Allowed by N1 |
| 22 | Free a quarter, or two thirds, before the upgrade from 0.2.0 (was a fifth) | CHANGELOG | P115 | A corrected figure of H847 | H847 |

## B. The journal shows no failing run before them

| Caveat | Where | Row | Origin |
|---|---|---|---|
| A create is also in doubt if it was resent and refused | G | P11 | decisions/log/doubt, reasoned. Weaker than P11, with no N row |
| After a power cut, sessions wait while etcd is full | G | P37, N23 | Cold votes' design. N23 says "no write to etcd" |
| Six more winners make a claim *in doubt*; four ways for a generation to recur | G | N1, N3 | decisions/log/claims, reasoned |
| A recovery may bring back an earlier label | G | N2 | The same |
| `owned_by` is *unavailable* from five silent racks on, and may miss a session without a majority | G | N5 | The same. Three later flags in runs/promises-of-0.4.0 were excused by it. The miss contradicts "complete or *unavailable*" |
| `open` and `rewind` may find a snapshot that has just been dropped | G | N8 | Not in the journal |
| A rollback undoes snapshots and forks; a relay may serve a *lost* block | G | N14, N16 | Specified |
| A cold session needs all but 3 nodes; the slack counts until the roll; a resume or deletion may vanish beyond it; "whole or *lost*" | G | N24, N25 | Specified |
| An owner with a read-only token is *denied* after a move | security.md | N20 | Was there before runs/promises-of-0.4.0 saw it |
| `await_changes` may outlast its timeout by 2 to 10 s; followers poll beyond 4,096 waits | following.md | P27 | decisions/log/following, design |
| A forkable session frees late, cannot be replaced; a deep fork is a copy | forks.md | N9, N13, N15 | Specified |
| A commit must fit one extent's nodes | limits.md | N6 | Design; H1321 only changed its error |
| A subgraph's failed save is raised only by the next run; LangGraph's own faults are back | langgraph.md | P64, N36 | decisions/langgraph/thin-saver. N36 says "hides no failed save" |
| Tasks of a step that 39d4699b left unfinished run again | CHANGELOG | N37 | The same |
| A revival left halfway needs `recover` after the upgrade | CHANGELOG | N38 | Design. N38 allows a step in the changelog |
| Nodes refuse blank or old disks and other IPC namespaces; `--pause` stops rolls | starting.md | N39, N40 | Specified |
| The cache cannot see streamed weights; it takes the stated version on trust | vllm.md, sglang.md | P67, N34 | Narrower than before. "Only with the last" part came from a reading |
| The lean handshake has no outside review; rebuild after OpenSSL's updates | security.md, c.md | N27 | Design. N27 says "reviewed" |
