# H860 to H865: small bugs of disks, `up` and node.toml

Independent tests of the real programs, by models, found each of these or gave the lead.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| H860 | After SIGKILL of an `up --disk`, the next `up` advised `down`, which deletes the disks | Its processes lived on, and `up` started a cluster from its disks only if none did | `up` starts whatever is missing, or says that all is running | `test_up_never_advises_to_delete_disks_and_starts_what_is_missing` |
| H861 | A disk that failed every read, or took 1.6 s for every commit, raised no alarm | There were only counters | Two alarms. They last ten minutes, because repair and placement soon hide the signs | `ReadErrors.RaiseAnAlarmThatOutlastsTheirRepair`, `Disks.ThatAreSteadilySlowRaiseAnAlarm` |
| H862 | `rack = 1.10` meant the rack "1.1" | The number was parsed and printed again | A new node refuses such a number, and asks for quotes. One that has joined keeps its names. A first fix took the number as written, which stopped upgraded nodes, and could have split one rack into two | `test_a_bad_configuration_is_named_and_creates_nothing`, `test_a_node_keeps_the_names_that_numbers_in_its_file_gave_it` |
| H863 | `LocalCluster(racks=3)` did not start, and asked for a flag that it does not have | It always asked for a tolerance of 3 | It takes the tolerance that its racks allow | `test_a_local_cluster_of_few_racks_has_the_tolerance_that_they_allow` |
| H864 | A damaged index put invalid UTF-8 into the log | Messages were quoted byte by byte | The formatter drops such bytes from every message | `test_the_log_stays_json_if_it_quotes_a_damaged_index` |
| H865 | A new node refused a folder that `/etc/fstab` binds onto itself | [L768's fix](../membership/bug-L768-late-volumes.md) ignored such mounts, but not such entries | It ignores both | `test_a_folder_that_fstab_binds_onto_itself_is_no_missing_volume` |
