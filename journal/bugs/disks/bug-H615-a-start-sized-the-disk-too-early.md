# H615: a start enlarged a disk that it then refused, and refused a size that fitted

**Found by** an independent test of the real programs, by a model.

**How it showed.** A node was given another's folder, and refused it. That folder's own node then failed with "cannot shrink". And a larger
`disk` was refused on a file system that had just enough room.

**Causes.** The drive extended its file before the store had read whose it was. The check for room forgot what the index took already.

**Fix.** The store has the file extended only after it has accepted the label and the arena. An extension that fails is undone. The check
counts all that the folder takes.

**Tests.** `test_foreign_disk.py` and `test_a_node_takes_a_larger_disk_that_fits` fail without the fix.
