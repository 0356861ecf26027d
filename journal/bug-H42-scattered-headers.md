# H42: the memory of deleted tiny blocks takes no large ones

Open. Found by an independent tester, on real processes.

**How it shows.** A cluster is filled with blocks of 100 bytes, and all but the last three of about 60 sessions are deleted. `status`
says that 81 MiB fit, and writes are *full* after 30. With all sessions deleted, 80 MiB fit.

**The cause.** Fragments cannot go below the end of the arena's table, which its highest entry sets. [The fix of
L29](bug-L29-small-holes.md) moves fragments, but no entry is moved down. `Arena::free_bytes` still counts the table's holes.

**A cure** (not tried). When a fragment finds no place, move the highest entries into the table's holes.

**Tests.** `test_scattered_headers.py`.
