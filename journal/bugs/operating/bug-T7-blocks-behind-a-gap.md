# T7: `status` called readable blocks behind a gap lost

Found by the outside review of `0f9f5e8`.

A missing header hides only the blocks from its extent's `unchanged_below` on (R9). Readers knew that, but the steward
took every older block for hidden, and left it out of the margin. It now follows the readers' rule. Only the counts
change: a steward still frees nothing behind a gap. It costs nothing.

`Status.DoesNotCallReadableBlocksLostBehindAGap` shows it.
