# Upgrading rack by rack

**Releases stay compatible through protobuf's unknown fields and one number in the manifest, and negotiate nothing.**
[Wire version 5](wire-version-5.md) has since added a version of the whole cluster.
[The rule](../../../docs/internals/formats.md) came from asking of each format what this release does when it meets a later one.

Most answers were good already: repair and rolls keep unknown fields, an unknown version of the frames or of the arena is
refused untouched, and an unknown token is denied. Four were not:

- Nothing could keep this release away from a session that it would misread. It takes a record of an unknown kind for a
  truncation, and would return a compressed block as it is stored.
- An unknown status counted as a definite answer, so a create that had happened was reported as failed.
- In a secure cluster, a client's unknown request was *denied*, which a later client could not tell from a bad token.
- Nothing showed which release a node runs.

| Keeping an old program away | |
|---|---|
| A version of the whole cluster, as in etcd | Not built. It needs a command and a way to stop nodes, and does not reach clients, which nobody can list |
| A new version of the frames | Possible already, but it shuts out every old client, and an old steward still reads etcd directly |
| A `format` in each manifest | Chosen. Clients and nodes already validate every manifest, so it is one more condition. One such manifest fails an old node's whole batch of reads, which errs on the safe side |

The test installs the release as a Python package, because the program alone cannot overwrite, truncate or demote. Building
it takes 15 minutes of processor time, and the test 30 s. Four planted changes
failed it: the order of a fragment's name in its checksum, the coding matrix, the witness's magic number, and a field's number.
The first form of the test had ten racks, too few to create a session while two are lost, and passed once by chance.

## The baseline for 0.2.0

0.1.0 cannot run beside 0.2.0, so `LAST_RELEASE` names a commit with the final formats of 0.2.0, `916811b`. It was `981fefa` and `f9bf82f` before. Until the next release, the
test therefore shows little. These runs are the evidence for mixed versions.

| Older build | Result |
|---|---|
| `c119f7c`, the baseline before | Passed at first, and failed once after the fix of [L35](../../bugs/log/bug-L35-window-without-an-owner.md) |
| `514e66c` | Passed in its one run |

That failure was real. `c119f7c` does not mark a demotion inside the critical window, so newer code takes the block for one that a truncation
has left bulk. Beside new nodes it becomes critical again. Beside old ones, a new reader can call it critical just before they trim it, which independent
testing confirmed. The mark thus breaks the rule that a field's absence must mean what happened before.

We kept it, because no release has that build's protocol. Taking every unmarked demotion for a request was rejected. Compaction writes
the same records, so old sessions would have kept [L12](../../bugs/log/bug-L12-late-promotion.md). The changelog tells users of unreleased builds to stop all nodes.
