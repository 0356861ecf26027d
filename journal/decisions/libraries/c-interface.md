# The C interface blocks, and the caller owns its errors

Routers and sandboxes are written in Go and Rust, which can call C but not C++. All of this was reasoned, and nothing was measured:
each function only checks its pointers and makes the C++ call, with no copy.

| Question | Chosen | What lost |
|---|---|---|
| Where the message of an error goes | Into a struct of the caller's | A thread's last error is wrong in Go, where a goroutine changes threads between two calls. An allocated error must be freed on every path |
| Callbacks | None. Batches, `shardkeep_extend` and `shardkeep_restore` keep many blocks in flight | A call that outlives its return keeps pointers, which cgo forbids for Go's memory |
| Options | Plain structs in which zero is the default | Setters on opaque options would let structs grow, but the library's name already changes with each minor version |
| The prefix in the file for pkg-config | Relative to the file itself | A prefix from the configuration is wrong after `cmake --install --prefix`, which `make install` and the Debian package use |
