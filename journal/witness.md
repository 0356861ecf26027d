# A witness outside the arena

**A node proves that its arena is unbroken by a digest in a System V shared memory segment.** So it keeps its votes over
a crash, without etcd.

## The problem

In 0.1.0 every start was a new incarnation, unless a clean stop had left a one-time token in the arena and
in etcd. Tests from outside showed what that cost on real processes.

- After SIGKILL of every node, none of 200 sessions could be resumed, although every byte was in memory.
- Killing one node at a time, and waiting for `/readyz` after each, lost 1,864 of 2,000 sessions. `/readyz`
  did not wait for the rolls that give a session its votes back.
- A clean restart lost sessions if etcd paused for 4 s while the token was being spent. The node could not tell
  whether its own swap had landed, and had to assume that it had not.

A node needs to know that its arena is the one that it last answered from. Nothing in the arena can tell it so.

## The options

These were compared by reasoning. Only the last was built.

| where the proof is kept | why not |
|---|---|
| in etcd, for every vote | a round trip to etcd in every append, and no writes while etcd is away |
| in a second file beside the arena | restoring the folder restores both, which is the usual way to restore |
| in the arena's timestamps or attributes | a system call for every vote; `cp -a` copies most of them; `ctime` is too coarse, and `chown` changes it |
| in a descriptor that systemd or a helper process holds | it needs systemd, or a process that outlives the service's cgroup and its container |
| in the kernel's keyring | a system call for every vote, and Docker's default profile forbids it |
| **in a System V shared memory segment** | chosen: plain stores, no file to copy, and in Docker and Kubernetes it lasts as long as `/dev/shm` |

The witness holds a digest of the entries, not a counter. A counter would need a place in the arena's label, and
would match an arena in which a vote has been damaged, or a copy that was taken while the table changed.
The digest covers headers and fragments' entries too, so a node that keeps its incarnation also has
everything that it has confirmed. It costs two stores and a few multiplications for each entry, and the arena's format is unchanged.

A crash can fall between the store to the arena and the store to the witness, so the witness holds the digests
from before and after the change. The start must then discard the one that it did not find. Otherwise
it would answer from one state, and a copy of the other would still match. [witness.pml](../spec/witness.pml) holds in
906,931 states, and catches six planted bugs, that one among them.

The witness covers clean stops as well, so the token is gone, with its swap, its timeout and its exception for a
restored etcd. A stop still leaves a notice in etcd, which only makes repair wait longer.

## Where there is no proof

The readiness described here has since been [replaced](safe-to-stop.md).

A new incarnation must not look ready while its sessions still count on it. Waiting only for the open extents in its own arena
would do nothing after a reboot, when the arena is empty. Scanning all manifests would have every rebooted node read the whole of etcd.
So the node asks every member whether the sessions that it stewards, and that name the node, have had a full visit
that found nothing to do. It needs two clean passes in a row, because a roll can move a session to a steward that has been asked already.

That is at least 8,000 small requests for each rebooted node in a fleet of 4,000, over about 26 s (reasoned, not measured). A node with a new
name skips it, so founding a cluster costs nothing. Sessions without a majority are not waited for: an operator who starts
nodes one at a time, each once the last is ready, would otherwise never start the nodes that they need. The first version waited for every member that
was not known to be down. That hung a test which starts the nodes in turn after a power cut, because a few nodes cannot find out that the rest are
down. A node now says that it is ready, and goes on asking, while its connections to half of the members fail. Silence still makes it wait.

A session that is lost all the same could be read with `salvage`, but never written. `recover` seals its open extent at the salvaged
mark. Copying it into a new session would have needed no new rule, but needs the memory twice and cannot keep the name in one step.
The final mark names an owner that nobody is, because the old one would otherwise follow into the next extent (R7) and append to a shorter
log without knowing. Read-only handles have no such name, so the manifest counts recoveries for them.

## What it costs

- The kernel does not free a segment with its arena. Every start removes those whose arenas are gone.
- The token survived a new IPC namespace, or a reboot with the arena on disk, and the witness does not. Such a node is now a new
  incarnation, as is every node that is upgraded from 0.1.0.
- The token caught a virtual machine that was restored to a snapshot taken while its node was stopped. The witness is a part
  of that snapshot. A snapshot with the node running was never caught.

## Why the simulator had not found this

It had run these faults many times, and its referee accepted the result. Every restart, even a clean one,
was entered as a rack that may have lost its votes, and *lost* was a fair answer once more racks had restarted than the
tolerance. Six seeds in seven never restarted more than that. The referee had been written from R4, and not from
what a user expects, so it could not show that R4 was too blunt. The token's failure hid behind the same excuse.
The scenario that crashed every node in turn gave repair two seconds for five sessions, and never asked `/readyz`.

Now a restart with intact memory has no allowance and excuses nothing, and one fault restarts all nodes, at once or in turn,
sometimes with etcd frozen. Silence excuses *lost* only if the answer says that the nodes may return. With the old rule planted
(`ACrashCostsTheVotes`), the campaign fails. The stricter referee also found that a deletion advised `force`
while the nodes were only silent (seed 1802).
