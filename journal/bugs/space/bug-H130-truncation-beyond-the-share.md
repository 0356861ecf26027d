# H130: a tenant at its quota could not truncate

**How it showed.** A tenant filled its quota. Then two nodes were added, or two racks were repaired, or it got a smaller quota, or it appended
empty blocks. Every truncation then timed out, and only deletions made room. Independent testing of the operator's tools found it, on `69e8d8b`.

**The cause.** A node took a truncation only while the tenant was within 256 KiB of its share. Each of those events puts it further beyond.

**The fix.** Truncations beyond the share have an allowance of their own, of 256 KiB on each node, which is about a thousand. Whatever the tenant
frees there renews it. So truncations that free memory can go on, and those that free none cannot fill a node.

**What failed.** Granting the allowance only after the common 256 KiB were used up doubled what idle truncations could take, which an existing test refused.

**Tests.** `GuardTest.LetsATenantFarBeyondItsShare*` and `test_a_tenant_at_its_quota_can_truncate`.

**The cost** (reasoned). A tenant can hold 256 KiB more on each node, and as much again after each restart of that node.
