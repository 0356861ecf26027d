# H617: on 14 racks, a flapping rack got new data

An independent test of the real programs, by a model, found it in `7c022a74`.

**How it showed.** Each flap emptied the rack, and repair rebuilt what had been written to it since the last.

**Cause.** With no rack to spare, each roll took it again, and gave it the slot that it had left. Blocks go to the lowest slots.

**Fix.** A poor rack changes places with the last good one, so it has a spare slot and only votes. A rack that flapped with its memory intact was never rolled away from, and had the same fault.
The steward now rolls once if that makes it a spare.

**An option that lost.** To leave the rack out. The narrower code costs memory, and the session a vote.

**Cost.** One roll for each session in the second case. There are two spare slots, so a third flapping rack among 14 still gets critical blocks.

**Tests.** The first two of `NoSpareRack.*` and `test_a_further_flap_costs_no_repair` fail without the fix.
