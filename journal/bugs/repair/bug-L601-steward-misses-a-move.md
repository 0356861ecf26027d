# L601: a steward vouched for a session by a manifest that was out of date

An independent test of the real programs, by a model, found it on `7c022a74`.

**How it showed.** A steward was frozen for 22 s, in which another node moved a slot of a sealed extent. The new holder later rebooted, and nobody
rebuilt its fragments. `status` said that any 2 racks may fail, and 2 racks destroyed bulk blocks.

**Cause.** A node's copies of manifests are kept current by hints, which are not sent to a member that is down, and by a sweep, which takes 14 minutes
among 60,000 sessions. A steward looked again only at the sessions whose *copy* named the node that had changed. Tests have few sessions, so their
sweep took 3 s and hid it.

**The same mistake elsewhere.** With the sweep slowed to 14 minutes, each of the first five showed in the simulator.

| What rested on a hint | What followed |
|---|---|
| The steward knows of the new holder that dies | No repair |
| It knows of the holder that reports corruption | Its scan never listed that holder |
| A node that read the manifest after taking its slot has seen the recovery (what [L61](../operating/bug-L61-end-known-again.md) left) | An allowed reboot destroyed blocks |
| Or has seen the creation, although a node died in between | `ok-to-stop` said yes to a session without a steward |
| The holders of a session with lost blocks hear of its deletion | `status` went on counting the loss |
| A node that has restarted may read its manifests from any member of etcd | As the first. A second independent test, by a model, showed it on the real programs |

A clearance does not depend on the copy, since its swap applies only to the very slots that it has judged. A time to live is in the mark.

**Fix.** One rule, in `manifest_doubts.h`: a copy supports a verdict only if a linearizable read has confirmed it since the last event that could matter.
For a steward that is a change of *any* member, a drain, a report of damage, and the news that it was itself taken for down. For a slot that is ahead of
the copy it is the survey's own question, because the extent may be published at any time. A session in doubt counts as unchecked, which `status`, idle
repair, `ok-to-stop` and `/readyz` all heed. If the read brings a new manifest, the old scan no longer counts. Doubts are read at a steady pace, so repair needs no
survey, and at full speed while one waits. A holder whose report no steward confirms reads the manifest too.

**Options that lost** (reasoned).

| Option | Why not |
|---|---|
| Send the manifest with the hand-over, or repeat hints | Whoever would repeat them may die. It covers neither a recovery nor a stale member of etcd |
| Doubt only after the steward's own absence | A rival may act while the steward is up and merely has that rival as down |
| Have each listing carry its holder's revision | It needs no etcd, but rests on some holder having had the hint |
| Read in every pass | The steward starts no pass, since it does not know that the node matters |
| Read every manifest for every survey | `status` in a quiet cluster would read 60,000 manifests |

**Cost** (reasoned). After each change of the members, every manifest is read once, by its steward: 1,000 a second in all from 100 members on, and up to
5,000 in a small cluster. A survey reads a hundred at a time, and a member delays its answer by up to 300 ms for that. If a member changes while etcd has no
majority, `status` says that it does not know, and `ok-to-stop` says no, until the majority is back.

**Tests.** `MissedMove.*` and `MissedHints.*`, all of which fail without the fix. A third of the campaign's seeds and about half of the histories now have the slow sweep.
