"""bench/suite shortens the workloads soundly, and its lines hide no miss."""

import pytest

from bench.suite import play
from lab.scenario.workload import parse, read_document


@pytest.mark.parametrize("name", play.SUITE["trials"])
def test_a_shortened_workload_keeps_every_event_and_their_order(name):
    flags = play.changes_of(play.SUITE["trials"][name])
    changes = [flag.removeprefix("--set=") for flag in flags if flag.startswith("--set=")]
    whole, short = (parse(read_document(play.workload_of(name), each)) for each in ([], changes))

    def ranks(workload):
        times = [event.at_s for event in workload.events]
        return [sorted(times).index(at_s) for at_s in times]

    assert ranks(short) == ranks(whole)
    assert all(event.at_s < short.duration_s for event in short.events)


def test_figures_are_rounded_to_the_worse_side():
    assert [play.short(value) for value in (1.2501, 1.25, 2302.1, 0)] == [
        "1.26",
        "1.25",
        "2303",
        "0",
    ]
    assert play.short(0.9999, more_is_better=True) == "0.999"


def test_a_line_has_failed_figures_and_every_missed_bound_but_no_empty_ratio():
    report = {
        "quick": False,
        "violations": 0,
        "errors": {"total": 2},
        "sessions_whole": 0.9896,
        "read_ms": {"before": {"p99": 80.01}, "worst_5s": {"p99": None}},
        "ratios": {"rebuilt_over_failed": 1.0, "read_during": None},
        "empty_ratios": ["read_during"],
        "missed": ["errors.total", "sessions_whole"],
    }
    assert play.figures_of("flap-power", report) == {
        "wrong": "0",
        "failed": "2",
        "usual": "80.1",
        "worst": "none",
        "rebuilt": "1.0",
        "sessions_whole": "0.989",
    }
