# T770: tests restarted a node before its last thread had ended

**Found by** a run of the program's tests under load, by a model.

**How it showed.** `test_one_bad_disk_in_a_power_cut_costs_no_answer` failed 5 times of 160. The restarted node said that another
process was using its folder.

**Cause.** The tests took a process for ended once `/proc/PID/fd/0` had gone. That happens when the first thread exits, but
the lock is held until the last one does.

**Fix.** They wait until the process has gone, or is a zombie with one thread. No assertion or limit changed.
