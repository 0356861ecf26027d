# A roll that etcd cannot leave half done

**etcd reserves the next extent first, the closed mark names it, and etcd is told afterwards.** So no state of etcd stops a read, a resume or a write, at the
price of a second write to etcd for each roll.

In 0.1.0 a roll closed the open extent and then published the next. With etcd full and one node of 20 dead, 18 of 20 sessions stopped
between the two steps, and could not be resumed. The options were compared by reasoning, and the chosen ones checked in Spin.

| | etcd writes for a roll | with etcd refusing writes | why not |
|---|--:|---|---|
| Prove that etcd takes a write, then close and seal | 2 | fine, unless etcd fills between the steps | It narrows the gap and does not close it |
| Serve reads from a closed mark, after checking that nothing follows it | 1 | reads work while etcd has a majority | Every read would go to etcd, and a resume could not fence the owner |
| The closed mark names an extent that etcd hears of afterwards | 1 | everything works, rolls too | See below |
| **etcd reserves the extent, the closed mark names it, and etcd is told afterwards** | 2 | reads, resumes and writes work; new rolls wait | Chosen |

Under the third, acknowledged data would live in a chain of any length that etcd does not know, and a steward would have to publish an
extent on the word of a mark, which a tenant can forge. The fourth costs a round trip to check the successor's slots, and until the seal
a resume needs a majority of both extents. A deletion begins with a write, so that a full etcd refuses it before anything is closed.

## An extent that has lost votes before it is used

The write that publishes an extent can commit many seconds late, after its nodes have been rebooted in turn. The session then began
without their votes, which was the commonest failure of [100,000 seeds](../../runs/campaigns.md#the-simulator).

| | |
|---|---|
| Have the campaign wait until late writes have landed | Tried, and taken out again. It hides the failure, and users have no such wait |
| Ask all slots before the first use | It notices the loss, but the name is taken by then, and with a full etcd the extent cannot be replaced |
| Compare one key that every registration touches | One comparison, but when hundreds of nodes return after a power event, nearly every roll would fail |
| **Compare the registrations of the extent's own nodes** | Chosen. Only a restart of one of those nodes costs a retry |

That adds up to 15 comparisons to each create and reservation, whose cost in a real etcd is unmeasured. Only the steward is told of a
reservation. Telling every holder made the steward list the session twice, and telling nobody left an abandoned one to the sweep of manifests.
