# H10: a replaced member came back as a ghost

Found by the outside review of `0f9f5e8`.

**How it showed.** A new machine took a member's address, and later moved. Nodes that restarted then had the old member as up, and
never got ready.

**Cause.** That the member was replaced followed only from its successor's record, which no longer had that address.

**Fix.** The successor marks the old record in etcd as forgotten, if it still has that address. A member that was only restarting
elsewhere registers again, as any forgotten node does. The successor waits until a poll has reached it, so a node that merely
advertises another's address forgets nobody.

**A hole in that fix.** A successor that moved on before etcd had taken that write left the ghost. Now the write that moves a record
keeps its old address in it, with the revision at which it took that address. The node later forgets whoever registered there before that
revision, and not since. Those are exactly the members that the old record had replaced. A member that has taken its address back has a
later revision, which the compare-and-swap checks. A record keeps four addresses, and gossip carries none.

**An option that lost.** Forgetting the member in the write that registers the successor would let a node that advertises a wrong address
forget a live member at once.

**Tests.** `*does_not_come_back*` and `ReplacedMember.*`.

**Cost** (reasoned). One write to etcd for each address that changes hands, and up to 150 bytes in the record of a member that has moved.
