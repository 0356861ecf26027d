"""How the comparison reads workloads and judges figures. Running the peers is a benchmark's job."""

from pathlib import Path

import pytest

from lab.compare.cli import WORKLOADS, kind_in
from lab.compare.summary import judge
from lab.compare.trials import kind_of
from lab.errors import LabError
from lab.scenario.scenario import Scenario
from lab.scenario.workload import read_document

FOLDER = Path(__file__).resolve().parents[2] / "workloads"


@pytest.mark.parametrize("test", WORKLOADS)
def test_the_peers_can_play_the_workloads_that_shardkeep_does(test):
    assert kind_of(Scenario(read_document(FOLDER / WORKLOADS[test]))) == kind_in(test)


def test_a_workload_that_would_be_easier_for_the_peers_is_refused():
    document = read_document(FOLDER / "write-cost.toml", ["group.0.overwrite=0.5"])
    with pytest.raises(LabError, match="cannot play"):
        kind_of(Scenario(document))


def test_our_worst_seed_is_held_against_the_layout_that_is_best_at_each_figure():
    def row(system, mode, rate, cpu):
        figures = {"GiB_per_s": rate, "cpu_s_per_GiB": cpu}
        return {"test": "write", "system": system, "mode": mode} | figures

    rows = [row("shardkeep", "", 8, 2), row("shardkeep", "", 6, 3)]
    rows += [row("redis", "primaries", 2, 8), row("redis-lean", "primaries", 1, 4)]
    verdicts = {verdict["name"]: (verdict["value"], verdict["met"]) for verdict in judge(rows)}
    assert verdicts == {
        "write CPU / best peer's": (0.75, False),
        "write rate / best peer's": (3, True),
    }
