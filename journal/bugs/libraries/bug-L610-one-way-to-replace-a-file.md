# L610, W609 and S603: four ways to replace a file

**Found by** an independent test of the operator's tools, by a model.

**How it showed.**

- L610: `export` and `get` exited 0, and a power cut left an empty file, even in place of the earlier backup.
- W609: Python's `export("/dev/stdout")` succeeded and wrote to a stray file.
- S603: Python's export changed a file's owner and group, and kept the group's permissions.

**Cause.** The program, the daemon, the code for keys and Python each replaced files in their own way, and each had missed
something else. The new tests showed more: Python did not flush the folder, so its backups were lost too if the cut came at
once. It followed links that the kernel refuses to follow (W18). And nobody kept an access list, whose mask then became the
group's permissions.

**Fix.** `io/file/output_file.h` is the only way now, and Python binds it. It flushes the bytes, then the name. A file that
is written in place is flushed too, which covers `export s > file`.

**Cost.** `get` and `export` wait for the disk. Keys and certificates now keep their owner when they are renewed, and a link
to one is followed, not replaced.

**Tests.** `test_backup_files.py`, of which 16 cases of 21 fail without the fix. One of them is the test that W18 lacked: a
mount with `nosymfollow` makes the kernel refuse a link, with no setting of the whole machine.
