# Security: a guard in front of the node

**One guard between the listener and the node checks signed tokens and every quota.** [The guide](../../../docs/operating/security.md) says what it
does. The options were weighed by reasoning, and only the chosen ones were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where to check | One `switch` in front of the node, which the campaign therefore never runs | In the roles: every handler would need a caller |
| Tokens | Signed with HMAC | A table in etcd could revoke one, but would be on the path of a resume. Public keys gain little, since a node can do anything |
| Who may use a slot | The guard looks up its session | The extent's id as a secret: a tenant can collect the generator's outputs |
| A quota on bytes | Each node allows an even share. One session on 16 nodes used 73% or 97% | A quota for each node: 64 MiB meant 250 GiB on 4,000. One node that keeps the total: the bound lapses when it dies |
| A quota on slots | A limit of its own, which each holder counts | Charging them with the bytes: a full share would stop rolls. Counting keys in etcd misses unpublished extents |
| Long marks | One cap for everybody | Refusing them beyond the quota stopped a resume |
| `sendfile` under TLS | No | A cell that is reused meanwhile could be another tenant's |

At first a quota bounded only bytes. The attacks are in `tests/io/access/tenant_test.cc`, and "before" is the code of 24634cb.

| attack | before | after |
|---|---|---|
| a mark that claims four million blocks | 300 MiB of the steward's heap | under 4 MiB |
| 200 empty sessions, with a limit of 80 slots | 182 slots on a node | 80 |
| 320 extents, prepared and never published | 321 slots | 160 |
| ten closed marks that claim a record, each rolled by the steward | 11 extents | 2 |
| a closed mark at the highest ballot, for 20 minutes | 32 slots, one for each try | at most 10, and the pause doubles |

A slot cannot refuse a false length, since it need not hold the records that a true one names, so the tables became sparse.
