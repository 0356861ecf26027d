# T6: `status` missed the blocks that a recovery had left without a record

Found by the outside review of `0f9f5e8`.

A recovery can forget the writes because of which an extent was dropped, and that extent's blocks then have no record.
The steward counted a block as lost only if it had a record or lay behind a gap. In a session that has been recovered,
it now counts those without one too. Only the report changes, and it costs nothing.

`Status.CountsTheBlocksThatARecoveryHasLeftWithoutARecord` shows it.
