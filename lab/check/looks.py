"""What the inspector saw of a block. It can contradict the ledger, and never excuses a loss."""

from .faults import SETTLE_NS
from .history import Call
from .ledger import Record


class Looks:
    def __init__(self, read: Call, looks: list[dict]):
        self._read = read
        self._seen = [
            (look, look["blocks"][read.index])
            for look in looks
            if read.index < len(look["blocks"]) and not look["gaps"]
        ]

    def had_taken_effect(self, record: Record) -> bool:
        """Whether it was surely in the log before the read."""
        looks = self._showing(record)
        return any(look["steady"] and look["until"] < self._read.start for look, _ in looks)

    def was_not_replaced(self, record: Record) -> bool:
        """Whether it was surely still the block's after the answer."""
        looks = self._showing(record)
        return any(look["steady"] and look["t"] > self._read.end for look, _ in looks)

    def was_still_critical(self, record: Record, until: float) -> bool:
        """A look that says so once the demotion is acknowledged had a stale manifest."""
        looks = self._showing(record)
        return any(
            block["critical"] and self._read.end < look["t"] < until for look, block in looks
        )

    def missed_by_the_ledger(self, record: Record) -> set[int]:
        """Slots that said they had a fragment when the ledger, or the catalog, knew of none."""
        return {
            slot
            for look, block in self._showing(record)
            if look["t"] > record.seen_at + SETTLE_NS  # A new record's surplus may last no round.
            for slot in block["held"]
            if not any(
                copy.came - SETTLE_NS < look["until"] and look["t"] < copy.went + SETTLE_NS
                for copy in record.copies
                if copy.slot == slot
            )
        }

    def _showing(self, record: Record) -> list[tuple[dict, dict]]:
        return [
            (look, block)
            for look, block in self._seen
            if "{extent}/{record}/{ballot}".format(**block) == record.name
        ]
