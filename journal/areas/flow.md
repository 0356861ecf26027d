# Reading, flow control and overload

**What holds now.** A reader [cuts fragments into rows](../decisions/flow/reading.md), and chooses its holders afresh for each. Each flow
keeps [a fixed number of bytes](../decisions/flow/flow-control.md) in the network's queues, with [targets by the root of its
rate](../decisions/flow/one-rule-for-links.md). A node has [one order](../decisions/flow/scheduler.md) for its work across connections. A
process pays for every reaction to lateness from [one budget](../decisions/flow/lateness.md). Small blocks travel in
[batches](../decisions/flow/batches.md) and [runs](../decisions/flow/runs.md).

**What lost.** A tolerated delay for each class, a fixed credit under BBR, and grants by the receiver. [Four
mechanisms](../decisions/flow/removals.md) were switched off one at a time, and nobody missed them.

**What its bugs have in common.** Somebody waited for what did not concern them: a healthy session behind a lost one, or everybody behind a
node that was not ready. Those that stay open are about cores that are full, and not about links.

<!-- tools/journal-index writes the rest of this page. -->

## Decisions

- [Small blocks travel as one large block](../decisions/flow/batches.md)
- [A resume's first append keeps its small pieces](../decisions/flow/first-append.md)
- [Flow control: a fixed number of bytes in the queues](../decisions/flow/flow-control.md)
- [Lateness: one verdict, one budget, and nothing sent twice](../decisions/flow/lateness.md)
- [Starting a stream on a long path](../decisions/flow/long-paths.md)
- [One rule for links: working sessions, then resumes, then repair](../decisions/flow/one-rule-for-links.md)
- [What a failure costs other sessions](../decisions/flow/others-latency.md)
- [Reading: small pieces from whichever holders are quickest](../decisions/flow/reading.md)
- [Removals: which mechanisms for speed are missed](../decisions/flow/removals.md)
- [A run of small blocks is one read, one write and one repair](../decisions/flow/runs.md)
- [One order for a node's work](../decisions/flow/scheduler.md)

## Bugs

- [H1: some threads of a pool of readers were never served](../bugs/flow/bug-H1-starved-readers.md)
- [H5: a crowd of writers timed out](../bugs/flow/bug-H5-crowd-of-writers.md)
- [H6: a lost session held up a healthy one](../bugs/flow/bug-H6-lost-session-in-the-way.md)
- [H7: other sessions' reads slow down when racks lose power (fixed for links, open where cores are short)](../bugs/flow/bug-H7-others-latency.md)
- [H70 and H71: overload cost more than its aims allow](../bugs/flow/bug-H70-H71-overload.md)
- [H604: a node that was not ready slowed everybody's reads](../bugs/flow/bug-H604-surveys-slow-reads.md)
- [H1420: a small stream kept its neighbours waiting on a slow link](../bugs/flow/bug-H1420-a-small-stream-stalls-a-slow-link.md)
- [H1900: a takeover could wait for seconds for its look-up](../bugs/flow/bug-H1900-a-takeover-waits-for-its-lookup.md)
- [H3031: creates that wait for a slow etcd shut out resumes (open)](../bugs/flow/bug-H3031-creates-shut-out-resumes.md)
- [H3032: beside more creates than etcd carries, repair and deletions almost stop (open)](../bugs/flow/bug-H3032-repair-waits-behind-creates.md)
- [H3039: busy nodes starve the clients on their machine (open)](../bugs/flow/bug-H3039-nodes-starve-the-clients-beside-them.md)
