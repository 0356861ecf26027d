# H307, H308, H309, T301: other people's etcd, authorities, hosts and editors

**How they showed.** Independent testing ran the nodes with what a company provides, on `8134435`. Each case had assumed that all files and servers come from our own tools.

| Case | Cause | Fix |
|---|---|---|
| After a renewal, etcd refused the nodes | The common name had a random part, and etcd takes it for the user | A renewal keeps the subject, and new ones have no random part |
| `status` called that "no quorum" | Every error of etcd was one kind | Refusals of permissions and certificates are told apart, and quoted in an alarm |
| A refused compaction filled etcd unseen | Its error was dropped | An alarm, and a retry every 10 s so that the alarm ends |
| A proxy could not route to etcd | No server name was sent | It is, unless the host is an address |
| An intermediate in `ca.pem` failed | OpenSSL wants a root by default | Whatever `ca.pem` has is trusted |
| A host's `MaxProtocol` or `SignatureAlgorithms` broke all handshakes | Only some settings were overridden | So are those, `Protocol` and the security level |
| Keys with a byte order mark or CRLF were refused | Three readers of small files | One, which drops the mark and names UTF-16 as the cause |
| `1.5GiB` was refused | CLI11 parses sizes as integers | Our own parser. It refuses a comma, since `1,500` is ambiguous |
| A node listened on 127.0.1.1, and was ready | Debian's hosts file gives that to the machine's name | It refuses a name that means loopback. `status` also names a node that was left at the default address |

**Options that lost** (reasoned). Not loading `openssl.cnf` would cover every setting at once, but a client shares OpenSSL with its application. Listening on all
addresses when the name means loopback would open interfaces that nobody named. Passing over a member of etcd that refuses, without an alarm, is kept while another member serves.

**A wrong guess** was that a host's `VerifyCAFile` replaces `ca.pem`. Its test passed without the fix, so both were removed.

**Helm 4's `--wait`** was checked by reading Helm 4.3.2 and cli-utils 1.2.2, and not by a run. It waits for a DaemonSet's pods to be updated whatever its strategy, and has no annotation that exempts one.
`--wait=legacy` skips a DaemonSet with `OnDelete`. A job in the chart that runs update-racks would end the wait, but it needs the right to delete pods, and would roll even an upgrade that must
stop all nodes. So the guide gives the flag.

**Tests.** `test_etcd_and_tls_of_others.py`, `test_files_and_sizes.py` and `CatalogTest.ARefusedCompaction*`. Of etcd 3.4.23, 3.6.4 and 3.7.5, only the last refused a compaction.
