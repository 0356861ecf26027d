# L170: a thread expired under a short run if runs shared a `RunControl`

**How it showed.** As [L26](bug-L26-expiry-under-a-run.md), if a worker gave one `RunControl` to all its runs. Independent testing found it, on `8134435`.

**The cause.** The saver touched the thread only for a read of no known run. It found the previous run by the shared control.

**The fix.** It touches the thread at every read that begins a run.

**Tests.** `test_a_thread_does_not_expire_under_a_short_run_if_runs_share_a_control`.

**The cost.** None beyond that of L26.
