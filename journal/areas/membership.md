# Identity, membership and etcd

**What holds now.** Only a command [founds a cluster](../decisions/membership/identity-is-given.md), and nodes and seeds are given its id. A
node [records who it is](../decisions/membership/identity.md), and refuses to start as another. [Nodes
gossip](../decisions/membership/membership.md) who is up, and etcd only orders registrations. [The client of
etcd](../decisions/membership/etcd-client.md) hedges cheap reads, and sends once whatever needs the leader. Every node [probes etcd with a
write](../decisions/membership/full-etcd.md).

**What lost.** Letting the first node found a cluster, and inferring from names and addresses which cluster was meant. Asking etcd who is
up.

**What its bugs have in common.** An address, a name or an empty folder was taken for an identity. A mistake in a setting then founded a
second cluster, or ended the votes of a node that was only stopped.

<!-- tools/journal-index writes the rest of this page. -->

## Decisions

- [Cells behind one client](../decisions/membership/cells.md)
- [The etcd client: hedge what is cheap, and scout for the rest](../decisions/membership/etcd-client.md)
- [A full etcd](../decisions/membership/full-etcd.md)
- [Identity is given](../decisions/membership/identity-is-given.md)
- [A node's identity](../decisions/membership/identity.md)
- [Membership: etcd keeps the register, and nodes tell each other the news](../decisions/membership/membership.md)
- [Sparing etcd](../decisions/membership/sparing-etcd.md)
- [Taking a member's name](../decisions/membership/taking-a-name.md)

## Bugs

- [L5, S2 and H21: requests did not say whom they were for](../bugs/membership/bug-L5-whom-a-request-is-for.md)
- [L6: a machine with a mistyped cluster was ready at once, and answered for the real one](../bugs/membership/bug-L6-mistyped-cluster.md)
- [H10: a replaced member came back as a ghost](../bugs/membership/bug-H10-ghost-member.md)
- [L21: a second Helm release took the names of the first one's nodes](../bugs/membership/bug-L21-second-release.md)
- [H27: former members delayed a start, or prevented it](../bugs/membership/bug-H27-many-former-members.md)
- [H40: clients did not follow a cluster that was founded anew](../bugs/membership/bug-H40-clients-of-a-lost-cluster.md)
- [L65: a new machine in the wrong cluster reports ready](../bugs/membership/bug-L65-move-or-mistake.md)
- [W134: one foreign seed could decide if nearly all seeds were dead](../bugs/membership/bug-W134-foreign-seed-among-dead-ones.md)
- [H141: restarts during an outage of etcd delay a client by 5 s](../bugs/membership/bug-H141-restarts-without-etcd.md)
- [W165: a stray founder answered a command while the first seeds were silent](../bugs/membership/bug-W165-stray-founder-behind-silent-seeds.md)
- [L180: members whose addresses older members had taken counted as gone for good](../bugs/membership/bug-L180-displaced-members.md)
- [H182: a member that moves while etcd has no majority can count as replaced](../bugs/membership/bug-H182-move-without-etcd.md)
- [W194: a stray founder answered and took commands](../bugs/membership/bug-W194-command-taken-by-a-stray.md)
- [W225: a command could go to the cluster with fewer seeds](../bugs/membership/bug-W225-lead-by-the-shuffle.md)
- [L461: forgotten nodes that remember only each other vote again](../bugs/membership/bug-L461-forgotten-nodes-admit-each-other.md)
- [L500: repair counted on a node that serves nothing](../bugs/membership/bug-L500-waiting-node-counts-as-a-holder.md)
- [H505: a node that waits for etcd withholds a fragment that is needed](../bugs/membership/bug-H505-withheld-fragments.md)
- [H608: a node whose disk hung never counted as down](../bugs/membership/bug-H608-hung-disk-is-never-down.md)
- [H611: each restart waited 90 s for a forgotten node](../bugs/membership/bug-H611-wait-for-a-forgotten-node.md)
- [W621: a node's folder depended on the working directory](../bugs/membership/bug-W621-working-directory.md)
- [H703: a new machine at a node's address ended that node's votes](../bugs/membership/bug-H703-borrowed-addresses.md)
- [L768 and L769: nodes that start before their volume is mounted](../bugs/membership/bug-L768-late-volumes.md)
- [L769: a node whose own folder was not mounted replaced itself](../bugs/membership/bug-L769-volume-of-the-identity.md)
- [H916: a node that had exited still held its arena](../bugs/membership/bug-H916-a-lock-outlives-its-node.md)
- [L1002: without disks, a mistyped `dir` made every session *lost*](../bugs/membership/bug-L1002-a-wrong-dir-without-disks.md)
- [H1012: nodes starved the etcd that they were waiting for](../bugs/membership/bug-H1012-nodes-starve-etcd.md)
- [H1014: with a million keys, compactions queued until etcd was full](../bugs/membership/bug-H1014-compactions-queue.md)
- [W1223: with bare seeds, one stranger outvoted any number of silent seeds](../bugs/membership/bug-W1223-a-stranger-among-silent-seeds.md)
- [H1227: a rebooted node did not start while the file system of its `dir` was full](../bugs/membership/bug-H1227-a-full-folder-after-a-reboot.md)
- [L3004: a new machine deposed a node that only it could not reach](../bugs/membership/bug-L3004-a-new-machine-deposed-a-living-node.md)
- [H3033: one stray member of etcd stops the cluster, and mending it does not help (open)](../bugs/membership/bug-H3033-one-stray-member-of-etcd.md)
- [H3034: nodes stay with a member of etcd that lags (open)](../bugs/membership/bug-H3034-nodes-stay-with-a-lagging-member.md)
