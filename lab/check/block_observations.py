"""Answers questions about one block from the inspector's observations.

An observation can contradict the ledger, but it never excuses a loss.
"""

from .faults import SETTLE_NS
from .history import Call
from .ledger import Record


class BlockObservations:
    def __init__(self, read: Call, observations: list[dict]):
        self._read = read
        self._seen = [
            (observation, observation["blocks"][read.index])
            for observation in observations
            if read.index < len(observation["blocks"]) and not observation["gaps"]
        ]

    def had_taken_effect(self, record: Record) -> bool:
        """Whether it was surely in the log before the read."""
        observations = self._showing(record)
        return any(
            observation["steady"] and observation["until"] < self._read.start
            for observation, _ in observations
        )

    def was_not_replaced(self, record: Record) -> bool:
        """Whether it was surely still the block's after the answer."""
        observations = self._showing(record)
        return any(
            observation["steady"] and observation["t"] > self._read.end
            for observation, _ in observations
        )

    def was_still_critical(self, record: Record, until: float) -> bool:
        """An observation that says so once the demotion is acknowledged had a stale manifest."""
        observations = self._showing(record)
        return any(
            block["critical"] and self._read.end < observation["t"] < until
            for observation, block in observations
        )

    def missed_by_the_ledger(self, record: Record) -> set[int]:
        """Slots that said they had a fragment when the ledger, or the catalog, knew of none."""
        return {
            slot
            for observation, block in self._showing(record)
            if observation["t"]
            > record.seen_at + SETTLE_NS  # A new record's surplus may last no round.
            for slot in block["held"]
            if not any(
                copy.came - SETTLE_NS < observation["until"]
                and observation["t"] < copy.went + SETTLE_NS
                for copy in record.copies
                if copy.slot == slot
            )
        }

    def _showing(self, record: Record) -> list[tuple[dict, dict]]:
        return [
            (observation, block)
            for observation, block in self._seen
            if "{extent}/{record}/{ballot}".format(**block) == record.name
        ]
