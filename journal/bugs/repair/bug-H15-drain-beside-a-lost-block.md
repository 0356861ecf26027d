# H15: a drain never ended if a session had a lost block

Found by the outside review of `0f9f5e8`. The slot named a dead holder and its replacement, and had no place for a third
node, so the replacement could not be drained.

The dead holder is now parked, and the slot moves as any other does. [L3](bug-L3-parked-nodes.md) says why that is safe,
and what it costs. `Signals.ADrainEndsAlthoughASessionHasLostABlock` and `Parking.*` show it.
