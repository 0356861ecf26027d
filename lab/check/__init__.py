"""Tests the record of a run against each promise. docs/testing/history.md describes the record."""

from collections import Counter
from dataclasses import asdict, replace
from pathlib import Path

from . import history, linearizable
from .catalog import Catalog, load_catalog
from .faults import Faults
from .handles import check_existence, check_fencing
from .history import BadHistory, Violation
from .holders import check_placement, condition_of, load_observations
from .ledger import load_records
from .linearizable import NoPorcupine
from .log import Log
from .log_ends import check_lost_ends, lost_ends
from .losses import check_finality, check_lost_blocks, lost_reads
from .reads import check_reads, check_sizes, check_streams

__all__ = ["BadHistory", "NoPorcupine", "check"]

MAX_DETAILS = 200
LOG_CHECKS = (check_reads, check_sizes, check_streams, check_fencing, check_existence)


def check(run_dir: str | Path, porcupine: bool = True) -> dict:
    """The verdict on a run. Raises BadHistory if its files are malformed, or NoPorcupine."""
    run = Path(run_dir)
    sessions = history.load(run)
    faults = Faults(run)
    observed, last_looks = load_observations(run)
    violations: list[Violation] = []
    reads, ends, misplaced = {}, [], []
    for name, calls in sorted(sessions.items()):
        log = Log(name, calls)
        violations += log.violations
        for check_log in LOG_CHECKS:
            violations += check_log(log)
        if any(check_placement(name, observed[name], faults)):
            misplaced.append(name)
        violations += check_finality(log, faults)
        ends += lost_ends(log, faults)
        reads |= lost_reads(log, observed[name], faults)
    observations = (observation for seen in observed.values() for observation in seen.observations)
    catalog = load_catalog(run, observations) if reads or ends or misplaced else Catalog()
    # The inspector may have missed a holder that failed. The catalog has all, but is slow to load.
    for name in misplaced:
        seen = replace(observed[name], named=catalog.holders)
        violations += check_placement(name, seen, faults)
    violations += check_lost_ends(run, ends, catalog, faults)
    checksums = {version.checksum for versions in reads.values() for version in versions}
    blocks = check_lost_blocks(reads, load_records(run, checksums, catalog), observed, faults)
    violations += blocks

    second_opinion, illegal = linearizable.check(sessions) if porcupine else ("skipped", [])
    violations += illegal
    degraded = _degraded_by_session(last_looks or [])
    return {
        "violations": len(violations),
        "details": [asdict(violation) for violation in violations[:MAX_DETAILS]],
        "blocks_lost_within_tolerance": len(blocks),
        "lost_within_tolerance_by_session": dict(Counter(block.session for block in blocks)),
        "blocks_degraded_at_end": None if last_looks is None else sum(degraded.values()),
        "degraded_by_session": degraded,
        "operations": sum(map(len, sessions.values())),
        "porcupine": second_opinion,
    }


def _degraded_by_session(observations: list[dict]) -> dict[str, int]:
    counts = {
        observation["session"]: sum(
            condition_of(block, observation) == "degraded" for block in observation["blocks"]
        )
        for observation in observations
    }
    return {name: count for name, count in counts.items() if count}
