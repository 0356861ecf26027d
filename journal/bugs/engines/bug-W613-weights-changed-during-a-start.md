# W613: old weights' chunks were stored under the new weights' fingerprint

**How it showed.** A link to the model moved on while vLLM started. The next server loaded that one's chunks, and gave wrong tokens. Found
by an independent test of the real programs, by a model.

**The cause.** An engine constructs our adapter long after it has loaded the weights, and only then was the folder sampled. SGLang's backend
did the same. It also kept its fingerprint when the weights of a running server were updated, which the guide left to the user.

**The fix.** After sampling, the adapter compares the start of its process with the time at which each inode last changed: the files, the
folder, and every link and folder on the way to them. If one is later, the server gets a random fingerprint and logs why. It still has a
cache of its own. In SGLang, each update of the weights gives the keys a new random mark. SGLang tells no backend of one, so the backend
wraps the methods that every update passes through.

**The options that lost,** all reasoned:

- Sampling when the package is imported. That too comes after the loading.
- The time of modification. Copies and renames keep it.
- Refusing to start. A rollout would then stop servers, where it need only cost their sharing.
- A true fingerprint after SGLang's update. Old pages may still be on their way, and an update need not flush the cache.

**What was left** until [W885's fix](bug-W885-a-mount-during-a-start.md). Nothing shows a change of mounts, or a file server whose clock lags by more than the engine's start. A folder above the
model's that is moved into place and then gains an entry looks like one that only gained an entry, as /tmp does all the time.
An independent test showed that with a marker file. So the two nearest folders now count as moved if their own folder has changed too, unless
that is sticky. The same test attached SGLang's backend after an update, which it now knows by a note that SGLang leaves on the model.
[W750](bug-W750-weights-that-change-later.md) is about vLLM's updates.

**The cost.** An engine that writes or downloads its model's folder within its own process shares nothing until its next start. Nor does
SGLang after an update.

**Tests.** `test_an_engine_whose_files_changed_while_it_started_shares_with_no_other` has eight kinds of rollout. Under the engines:
`test_servers_whose_files_were_written_after_their_start_share_nothing`, its twin for SGLang, and
`test_an_engine_whose_weights_were_updated_shares_no_page_with_the_others`.
