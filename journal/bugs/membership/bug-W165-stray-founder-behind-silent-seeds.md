# W165: a stray founder answered a command while the first seeds were silent

**How it showed.** The first six seeds were silent, and a machine with a mistyped cluster answered first. `status` then showed that machine alone, and said that no session
is stored. It was found while [W134](bug-W134-foreign-seed-among-dead-ones.md) was fixed.

**The cause.** Such a reply is no vote, and without a vote the poll does not get past silent seeds. The command took an undecided poll for a cluster that is being set up.

**The fix.** If its first reply is no vote, a command pings all seeds, and counts their replies. The library is not affected, because it goes on to other seeds itself.

**Tests.** `test_a_stray_founder_does_not_answer_a_command_while_the_first_seeds_are_silent`.

**The cost** (reasoned). Such a command waits up to half a second more if a seed is silent.
