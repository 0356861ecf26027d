# L3022: `accept-restore` freed a later session unasked

An independent test of the operator's tools, by a model, found it in `39d4699b`. A session was deleted and created again after the snapshot, and etcd stood still for 75 s during the command. The new session was freed, and a newer snapshot did not bring it back.

**The cause.** The search for later sessions took every slot under a name that the command had not read for the snapshot's session. It found none, and ended the sparing on all nodes.

**The fix.** Such a slot is unknown, and while there is one, only `--free-later-sessions` ends the sparing. That also goes for a name whose manifest is damaged.

**Test.** `Safeguard.SparesALaterSessionUnderANameThatTheCommandCouldNotRead`.
