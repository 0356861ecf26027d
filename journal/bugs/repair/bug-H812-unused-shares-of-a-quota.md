# H812: a tenant was full at three fifths of its quota

An independent test of the real programs, by a model, found it.

**How it showed.** On 20 racks, a tenant with one session of critical blocks was refused at 59% of its quota, while eight nodes held nothing.

**Cause.** Each node enforces an equal share. One extent used up twelve shares before it rolled, and the next needs nine racks with room.
For memory this does not happen: an owner rolls once its extent has taken more from a node than the node has left, and placement then turns to
emptier racks. Neither knew of shares.

**Fix.** The guard lowers the free bytes in its node's replies. A writer is told of no more than its tenant's share has left, and a probe for that tenant
of no larger a part of the node than is left of the share. An owner's roll under a quota always looks for emptier racks, unless it is for a failure. No message has a new field.
At least an eighth of a share is always reported, or a tenant that stays at its quota would roll at every append.

The part of the quota that one session's fragments take when it is refused (simulated, 9 MiB in blocks of 32 KiB; headers take about 7% more):

| Racks | 14 | 16 | 18 | 20 | 23 | 32 |
|---|---|---|---|---|---|---|
| Critical, before | 0.80 | 0.70 | 0.62 | 0.56 | 0.86 | 0.70 |
| Critical, after | 0.80 | 0.82 | 0.84 | 0.91 | 0.86 | 0.91 |
| Bulk, before | 0.67 | 0.58 | 0.52 | 0.75 | 0.78 | 0.82 |
| Bulk, after | 0.84 | 0.91 | 0.89 | 0.91 | 0.91 | 0.88 |

| Option (reasoned) | Why it lost |
|---|---|
| The narrowest code on the eight racks that are left | It passes the test on 20 racks, and does nothing on 19 |
| Spare slots on nodes whose shares are used up | Nothing on 18 racks, and writes could go around no failure |
| Larger shares | The tenant could exceed its quota |

**Cost.** Those sessions had 3 to 8 extents instead of 1 to 4, and spread over more racks. A tenant's Put takes one more copy of its reply. A roll under a quota
probes up to 32 racks, and does not use the gateway's notes. On nodes that are themselves three quarters full, placement no longer sees the shares.

**Tests.** `OneSession.*` fails without the fix in 7 of its 12 cases. `test_a_tenant_can_use_most_of_its_quota_on_twenty_racks` has the real programs.
