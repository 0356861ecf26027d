# An extent that has lost votes before it is used

**An extent is published only if none of its nodes has registered again since it agreed.**

## The problem

Nodes agree to an extent, and then a write to etcd publishes it. That write can commit many seconds later. Meanwhile
its nodes may have been rebooted in turn, and each was ready at once, since no manifest named it. The session then began
without their votes. This was the commonest failure of the first 100,000 seeds in [million-seeds](million-seeds.md).

A second route has the same end. Hints of a changed manifest can be lost. The holders of a new open extent then do not
know that one of them is its steward, and all of them tell a rebooted node that nothing needs repair.

## The options (reasoned)

| | |
|---|---|
| Have the campaign wait until late writes have landed | Tried, and taken out again. It hides the failure, and users have no such wait |
| Ask all slots before the first use | It notices the loss, but the name is taken by then, and with a full etcd the extent cannot be replaced |
| Compare one key that every registration touches | One comparison, but when hundreds of nodes return after a power event, nearly every roll would fail |
| **Compare the registrations of the extent's own nodes** | Chosen. Only a restart of one of those nodes costs a retry |

It adds up to 15 comparisons to each create and each reservation. What that costs a real etcd has not been measured.

So any extent that names a node's old incarnation was published before that node registered again. A holder that has a
slot ahead of its copy of the manifest now reads the manifest as of that registration, before it answers the node.
Reading all its manifests would be simpler, but at 4,000 nodes a sweep takes a quarter of an hour.

## Reservations are announced only to the steward

A roll changes the manifest twice, and each change was sent to every holder and made the steward list the session. Now
only the seal does. The steward alone is told of a reservation, and gives the roll a second before it lists and finishes it.
Telling nobody was tried first: an abandoned reservation then waited for the sweep of manifests.

## What remains

A node that dies changes nothing in etcd, and neither does one that has restarted and not yet registered. A late create
can still name such a node. That is the same as a failure just after the create, and the steward rolls the extent.
