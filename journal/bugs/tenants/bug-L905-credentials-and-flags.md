# L905: `certs` destroyed an authority's key, and other mistakes passed in silence

**Found by** an independent test of the operator's tools, by a model.

| How it showed | Cause | Fix |
|---|---|---|
| `certs` overwrote a `ca.key` that had no `ca.pem` beside it | It looked only for the certificate | It refuses |
| `keys --add=false` retired keys, and `token --admin=false` made an administrator | The flag's presence chose the action | Such flags take no other value |
| `token --admin=` and `keys --retire=`, as a script with an unset variable writes them, counted as given | CLI11 drops an empty value | Every command refuses `--name=` |
| `--etcd-hosts "a, b"` made a certificate for " b" | Nothing trimmed the list | It is trimmed |
| `--min-idle nan` was accepted | CLI11's range compares with `<` and `>` | One validator refuses it for all flags |
| Python's export into an unbuffered `NamedTemporaryFile` succeeded, cut short, as the disk filled | Only a raw file's short writes were finished, and this is a proxy | The file behind the method counts |

**What lost.** Believing what any `write` returns. Some compressors return the bytes that they passed on, so data would be written twice.

**What remains.** `rm a -- -x` is refused with a clear error, since CLI11 leaves a command at `--` once its arguments are filled. `rm -- a -x` works.

**Tests.** `test_credentials.py` and `test_an_export_is_whole_if_the_file_behind_a_proxy_takes_only_parts`. All their cases fail without the fixes.
