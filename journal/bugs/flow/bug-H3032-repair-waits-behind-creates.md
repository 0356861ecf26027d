# H3032: beside more creates than etcd carries, repair and deletions almost stop (open)

An independent test of an overloaded etcd, by a model, found it on `39d4699b`.

**How it showed.** In 46 s, repair rolled 25 and 44 sessions while 4,353 and 7,457 were created. Without creates it rolled 1,000 in 7 s. On 100 nodes, an etcd that carried about 150 pairs of create and delete a second finished 23 to 39 when it was offered 400.

**Cause.** A roll shares one queue with creates, needs several trips through it, and starts over if one waits 3 s. A deletion begins with a write of background urgency. When that times out, a search for damage sends another, and those two made 58 to 68% of all proposals.

**Proposed cure.** Refuse a create's first step while the node's changes wait. With a trial of that, 1,000 rolls took 9 s and no deletion failed, but it also refused some creates in a burst on an idle etcd. Raising the deletion's urgency alone only moved the overload.

**Test.** `test_repair_goes_ahead_of_creates`, in [tests/processes/open](../../../tests/processes/open). In one run on 0.4.0, on overloaded cores, repair rolled no session in 45 s. The control rolled 1,040 in 38 s.
