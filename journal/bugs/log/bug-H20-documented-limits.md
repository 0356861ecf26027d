# H20: two documented limits could not be reached

**How it showed.** A session was *full* after about 3.4 million of its 4,194,304 blocks, and a tenant could not use a name
of 255 bytes. The outside review of `0f9f5e8` found both.

**The causes.** That many blocks need 1,024 extents, and a manifest had room for fewer. And the tenant's prefix counted
towards the name.

**The fix.** An owner adds data until the manifest has 600 KiB, and not 384. Nodes take manifests of 1,440 KiB, and not
1,024, which still leaves repair as much again and stays below etcd's 1.5 MiB. One function, `fits_session_name`, now
judges a session's name everywhere, and does not count a tenant's prefix. So an administrator can name such a session too.

**Tests.** `Api.TheManifestHasRoom*` and `test_a_tenant_can_use_a_name_of_255_bytes`. The first is an estimate from a
64th of the blocks. `test_a_session_takes_as_many_blocks_as_limits_md_says` writes them all, and was not run for this fix.

**The cost** (reasoned). The longest sessions write larger values to etcd at each roll. A name in the cluster may have
319 bytes, which older builds refuse.
