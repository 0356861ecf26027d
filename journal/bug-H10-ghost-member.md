# H10: a replaced member came back as a ghost

Found by the outside review of `0f9f5e8`.

**How it showed.** A new machine took a member's address, and later moved. Nodes that restarted then had the old member as up, and
never got ready.

**Cause.** That the member was replaced followed only from its successor's record, which no longer had that address.

**Fix.** The successor marks the old record in etcd as forgotten, if it still has that address. A member that was only restarting
elsewhere registers again, as any forgotten node does. The successor waits until a poll has reached it, so a node that merely
advertises another's address forgets nobody.

**What is left.** A successor that moves on before etcd has taken that write leaves the ghost.
`ReplacedMember.StaysGone*` shows that, and is expected to fail. Forgetting the member in the write that registers the
successor would close it, but would let a node that advertises a wrong address forget a live member.

**Test.** `*does_not_come_back*`.

**Cost** (reasoned). One write to etcd for each address that changes hands.
