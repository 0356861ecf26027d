# L401: a restore of etcd lost a longer time to live

**How it showed.** A session with ten minutes to live rolled after the snapshot, and its owner then set a day without writing anything. After the
restore it had ten minutes again, and the command listed nothing (`test_changed_members.py`).

**The cause.** The retracing follows a roll only if the successor has records, since an empty mark does not prove which roll was chosen. An ordinary
recovery can do without that mark, because `set_ttl` returns only once etcd has a copy. A restore forgets the copy.

**The fix.** The retracing takes the time to live from the successor that it does not follow. Only an owner can have set it there.

**What remains.** A session that is cut short, or that was recovered after the snapshot, loses later changes of its time with its later writes.
Taking the time away from such sessions was not chosen (reasoned): they would then stay for ever, and the second kind is not recognised.
