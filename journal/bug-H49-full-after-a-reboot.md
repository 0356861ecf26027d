# H49: after one reboot, a full cluster cannot resume or delete some sessions

Open. Found by an independent tester, on real processes.

**How it shows.** 14 nodes of 2 MiB are filled with about 2,300 small sessions whose names have up to 245 bytes. One node is
rebooted. Resumes and truncations of some sessions then time out, and deletions end in doubt. The same sessions go on failing with
repair paused, while another resumes at once. Without the reboot every call succeeds. With short names, one pass of resumes succeeded.

**The cause** (reasoned, not confirmed). Stewards roll every session onto full nodes, and the new slots and closed marks use up the
reserves. The nodes then answer *full* by the thousand, and no more rolls end. A session that is caught in a roll probably needs room
that [the fix of H8](bug-H8-growing-votes.md) does not keep.

**Tests.** `test_full_after_a_reboot.py`.
