# W78: `update_state` failed as *fenced*, and had taken effect

**How it showed.** While two workers wrote to one thread, an update raised *fenced*, which says that nothing happened, and its value
was in the state afterwards. Found by independent testing of the connectors, on `514e66c`.

**The cause.** This is the rest of [W11](bug-W11-update-that-happened.md). The append of the update's values ended in doubt and had taken effect, and the rival's
run applied them. The saver's next try was refused because the thread had moved on, and that refusal took no account of the first try.

**The fix.** A write that ends in doubt now counts as one that may show, so the update ends *in doubt*. A run still ends as *fenced*,
which for a run has never meant that it stored nothing.

**Tests.** `test_an_update_whose_writes_were_in_doubt_is_not_called_fenced`.

**The cost.** A few contested updates that did not happen are now *in doubt* too. No other attempt was made.
