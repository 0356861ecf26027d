# L760: a node erased an index that a later RocksDB had written

**Found by** a reading of the code, by a model.

**How it showed.** With the format's number in the tables' footers raised, as a later RocksDB would write it, a node logged
"counts as blank" and deleted its index. Going back to an older build on all nodes would lose every session. No later RocksDB
itself was tried.

**Cause.** RocksDB reports an unknown format as corruption, and the format was left to the library's default.

**Fix.** The tables' format and checksum are pinned to those that 0.3.0 wrote. A node refuses to start on tables of a format that it
does not know.

**Cost.** Damage to just those bytes of a footer needs the operator to empty the folder.

**Test.** `test_nodes_refuse_tables_of_a_later_format_and_keep_them`.
