# W901: three small wrong answers of the client and the command line

**Found by** independent tests of the real programs, by models.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `rm NAME --seeds ""` deleted in the environment's cluster | The library takes an empty string for "not given" | The flag refuses it. So does Python, which has `None` for that, also for an empty list. C and C++ have no other way to say it | `test_empty_seeds_do_not_stand_for_those_of_the_environment`, for each |
| `du --json` printed U+009B, which steers a terminal | Boost escapes only what JSON demands | `json_text` also escapes the other control characters and line separators | `test_a_name_cannot_add_lines_to_a_listing_or_steer_a_terminal` |
| C++'s `list`, `info` and `find` succeeded on a closed handle | They skip the handle's queue once it has all headers | They look first | `Cancel.AClosedHandleDescribesNoBlock` |

**Cost.** A program that passed empty seeds on purpose must leave them out. The lab's load generator crashed on the refusal of `list`,
which it called once a closed handle's last write had failed. It now looks at the result (`test_owners_are_closed_in_the_middle_of_their_writes`).
