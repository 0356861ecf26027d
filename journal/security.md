# Security: a guard in front of the node

**One guard between the listener and the node checks signed tokens and every quota.** [The guide](../docs/operating/security.md) says what it
does. The options were weighed by reasoning, and only the chosen ones were built.

## The choices

**Where to check.** In the roles, every handler would need a caller, and so would the simulator. A guard
between the listener and the node has every rule in one `switch`, and an open cluster does not pass
through it. The price: the simulator's campaign never runs it; `tests/io/access` tries every kind of request
by reflection instead.

**Tokens.** A table in etcd would allow revoking one token, but would put etcd on the path of a resume.
Signed tokens do not. HMAC, not public keys: a node can do anything already, so its being able to issue
tokens loses little. A token goes once on each connection, so a request pays only a clock and a prefix.

**Slots.** The first idea was that an extent's random id is a secret. It comes from a Mersenne Twister
whose outputs a tenant can collect, so it is not. The guard looks up the slot's session. Two ways round
that turned up on reading repair: it serves fragments of slots that the node does not hold, and it copies
whatever a manifest names. Hence the guard's own NO_SLOT, and the vouchers.

**Each node allows an even share of a quota.** At first a quota was for each node, for fear that a share
would starve a small tenant, whose sessions live on 14 nodes. But then 64 MiB meant 250 GiB on 4,000 nodes,
and the fear was mostly wrong: a session that finds its nodes full already moves to others. On 16 nodes, one
session used 73% or 97% of its quota before it was told *full* (seven runs of the test in
tests/cli/test_security.py). A node that keeps each tenant's total would have been exact for small tenants
too, at the price of reports from every node, and of a bound that lapses when that node dies.

**An ended token** reaches a client as DENIED from each slot. Such a slot counts as failed, so the owner
rolls; if the gateways say the same three times, the handle ends as *denied*. One node with old keys is thus
left behind like any bad node, and there is no new path through the protocol.

**No `sendfile` under TLS**, even were it in the kernel: a cell reused meanwhile could be another tenant's.

## A tenant with a good token

At first a quota bounded only bytes. The attacks are in `tests/io/access/tenant_test.cc`, on 16 simulated nodes behind
real guards; "before" is the same test on the code of 24634cb.

| attack | before | after |
|---|---|---|
| a mark that claims four million blocks | 300 MiB of the steward's heap | under 4 MiB |
| 200 empty sessions, with a limit of 80 slots | 182 slots on a node | 80 |
| 320 extents, prepared and never published | 321 slots | 160 |
| ten closed marks that claim a record, each rolled by the steward | 11 extents | 2 |
| a closed mark at the highest ballot, for 20 minutes | 32 slots, one for each try | at most 10, and the pause doubles |

**A false length.** A slot cannot refuse such a mark: it need not hold the records that a true one names. So the
table and the steward's notes became sparse, in pages of 16, and cost what exists.

**Slots have their own limit.** Charging them with the bytes looked simpler, but then a full share, or one that repair
had overfilled, would stop rolls. A gateway cannot judge by its own store, since the tenant chooses the gateway and the
nodes to avoid. So the limit travels with the request, and each holder counts. It goes with the gateway's pings too:
a round that some nodes refuse leaves slots on the others for ten minutes. A count of the tenant's keys in etcd would
have missed unpublished extents. The price of 16 KiB is a guess at what leaves room for small sessions and spares etcd.

**Counting slots bounds etcd only if every manifest has its slots.** Reading the collector showed four ways to keep
a manifest and lose them: another session id, other holders, a voucher used again after a deletion, and a Create
after the slots were freed. The voucher now covers the first three. For the last, the gateway peeks at the slots
before a Create, which costs a tenant with a quota one round trip. A slot freed between the two is missed; to gain by
that, a tenant would have to hit the moment on most of the nodes at once.

**Marks are capped, and no longer refused.** A mark over 1 KiB used to be refused beyond the quota, and the test
showed that this stopped a resume. A cap that holds for everybody cannot: a resumer only writes back what some slot
took. The price is that an owner which cannot roll stops writing at 256 runs, eight times where it first tries to.

**The steward** finishes a roll that the tenant has no slots for, which keeps resumes working and is also the way
round the limit. The two quick ways are closed. docs/operating/security.md lists the slower ones that are left.
