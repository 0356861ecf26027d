# H3: renewing certificates dropped etcd's hosts

**How it showed.** After the documented renewal and a restart of etcd, no session could be resumed. Found by the outside
review of `0f9f5e8`.

**The cause.** Without `--etcd-hosts`, `certs` issued etcd's certificate for localhost.

**The fix.** It now takes the hosts from the folder's present `etcd.pem`, and prints them. If that file cannot be read, it
asks for the flag and changes nothing.

**Tests.** `test_the_cluster_serves_after_its_certificates_were_renewed`, and
`test_a_renewal_keeps_etcds_hosts_unless_it_is_given_others`.

**The cost,** by reasoning: none.
