# L3015: a draft with a lost block replaced a session that could be recovered

An independent test of real processes, by a model, let most nodes of a session reboot, so that its end was lost but none of its blocks. A replacement waited for them, and its draft lost a bulk block meanwhile. The draft
got the name. Without it, `recover` kept the old session whole.

**The cause.** A session without an end may be the remnant of a replacement that was decided long ago, whose heir has had writes since. Cancelling that heir would lose those, so it needed only an end.

**The fix.** That exception now needs evidence: a rollback that has cut the old session short, or an heir whose generation shows a resume. Any other heir must be whole. It costs one listing of the draft.

The report proposed to make the exception only after a rollback. But a resume goes to a decided heir without its link while etcd takes no writes, and the closed mark can be lost after that.

**Tests.** `SilentHeir.ThatLosesABlockReplacesNoSessionThatCanBeRecovered`.
