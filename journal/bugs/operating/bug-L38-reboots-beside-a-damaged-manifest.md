# L38: allowed reboots destroyed a session whose manifest was damaged

An attempt to break the fix of H9 found it, and that fix had caused it. `ok-to-stop` allowed the reboot of each rack in turn,
and the session was lost when the manifest's good value was put back.

**Cause.** Such a session forbade no stop, although it has all its fragments and nothing repairs it between the reboots.

**Fix.** Each of its holders objects to every stop, since nobody can tell which nodes the manifest names. The reason says to
put the value back, or to delete the key, after which the fragments are freed.

**Tests.** `test_damaged_manifests.py`, and `DamagedManifest.*`, which has both ways back to a yes. One of those had expected
a restarted node to be ready beside a damaged manifest. Readiness lets reboots go on too, so it now expects that afterwards.

**Cost (reasoned).** One damaged manifest halts maintenance until an operator acts, and for up to 30 s more.
