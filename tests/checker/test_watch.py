"""An inspection that is shared among processes is complete, or does not say that it is."""

import json
from contextlib import nullcontext
from functools import partial

import pytest

from lab.check import watch
from lab.check.inspector import Unreachable

NAMES = [f"s{number}" for number in range(3 * watch.SESSIONS_PER_WORKER + 1)]


class AllLost:
    """Sessions of one block, which no node has."""

    def __init__(self, unreachable: str = ""):
        self._unreachable = unreachable

    def find_nodes(self) -> None:
        pass

    def session_names(self) -> list[str]:
        return NAMES

    def observe(self, names: list[str], linearizable: bool):
        for name in names:
            if name == self._unreachable:
                raise Unreachable(name)
            yield {"session": name, "extents": {}, "blocks": [{"extent": None}]}


@pytest.fixture(autouse=True)
def cores_for_three_workers(monkeypatch):
    monkeypatch.setattr(watch.os, "cpu_count", lambda: 6)


def recorded(folder) -> list[dict]:
    return [json.loads(line) for line in (folder / "holders.jsonl").read_text().splitlines()]


def test_every_session_is_looked_at_once_and_counted(tmp_path):
    counts = watch.inspect_all(tmp_path, partial(nullcontext, AllLost()), "end")
    *observations, last = recorded(tmp_path)
    assert sorted(observation["session"] for observation in observations) == sorted(NAMES)
    assert {observation["inspection"] for observation in observations} == {last["inspected"]}
    assert counts == dict.fromkeys(("sessions", "blocks", "lost"), len(NAMES)) | {"degraded": 0}


def test_a_worker_that_fails_leaves_the_inspection_incomplete(tmp_path):
    with pytest.raises(Unreachable):
        watch.inspect_all(tmp_path, partial(nullcontext, AllLost(NAMES[-2])), "end")
    assert not any("inspected" in line for line in recorded(tmp_path))
