# T3: `status` said that four more racks may fail, where two may

A writer that could not reach the steward appended the cluster's only bulk block, and died. The outside review of `0f9f5e8` found it.

**Cause.** Only the steward counted blocks, and it learns of those whose marks it has missed only at its next routine pass.

**Fix.** Each holder remembers one bulk record of each session's open extent. While it has that fragment, its answer to a
survey allows no higher margin than a bulk block's. This can only lower the number.

**The option that lost.** Holders could tell the steward of every mark. That would undo what receipts save.

**Tests.** `Signals.TheMarginCoversABlockWhoseWriterCouldNotReachTheSteward`, and its twin
`Unknowns.TheMarginRisesAgainOnceTheLastBulkBlockIsGone`.

**Cost (reasoned).** A look-up for each bulk fragment that is stored, and about 100 bytes for each session on each holder. The
counts of blocks by margin still lack such a block until the steward's next pass.
