# L823: `put --replace` undid a change of the time to live

**How it showed.** A session's time to live was raised during the upload, and the new session had the old one, so that it would expire early. Suspected by a model from the code, and shown on the real programs.

**The cause.** The command copied the options once, before the upload.

**The fix.** It reads the time to live again just before it publishes. A change during the publication itself is concurrent with it, and may still be undone. Having the publication copy the value
lost, because imports and the API's drafts have options of their own. It costs one more `open`. The first fix went on if that failed, which an independent test used to bring the old value back. Now the command fails.

**Test.** `test_a_replacement_keeps_a_time_to_live_that_was_set_during_its_upload`.
