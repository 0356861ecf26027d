"""The inspector finds extents that only a closed mark names."""

import pytest
from scripted import CODE

from lab.check.inspector import Inspector

NODES = [str(number) for number in range(14)]


def mark(blocks: int, records: int, **keys) -> dict:
    run = {"last_run": {"ballot": "0", "start": 0, "end": records}} if records else {}
    return {"ballot": "0", "closed": "successor" in keys, "blocks": blocks} | run | keys


def extent(name: int) -> dict:
    slots = [{"holder": {"node": node, "incarnation": "1"}} for node in NODES]
    return {"id": str(name), "code": CODE, "slots": slots}


class FakeProbe:
    """A session whose extent i holds block i, while etcd lists only the first."""

    def __init__(self, extents: int):
        self._extents = extents

    def ask_all(self, questions, timeout_s=0) -> list[dict]:
        return [{"status": "OK"} | self._answer(*request.items()) for _, request in questions]

    def _answer(self, request: tuple[str, dict]) -> dict:
        kind, fields = request
        if kind == "list_members":
            members = [dict.fromkeys(("node", "name", "address", "rack"), node) for node in NODES]
            return {"members": {"entries": [{"member": member} for member in members]}}
        if kind == "lookup":
            manifest = {"extents": [extent(0) | {"mark": mark(0, 0)}]}
            manifest |= {"critical_first": 0, "critical_last": 0}
            return {"view": {"manifest": manifest, "revision": "5"}}
        if kind == "ping":
            return {}
        number = int(fields["slot"]["extent"])
        if kind == "peek":
            closed = (
                {"successor": {"extent": extent(number + 1)}} if number + 1 < self._extents else {}
            )
            return {"vote": {"mark": mark(number + 1, 1, **closed)}}
        header = {"number": 0, "ballot": "0", "block": {"index": number, "tier": "BULK"}}
        return {"listing": {"entries": [{"header": header, "held": True}]}}


@pytest.mark.parametrize("extents", [1, 2, 3])
def test_a_look_follows_closed_marks_to_the_open_extent(extents):
    inspector = Inspector(FakeProbe(extents), ["0"], skip=set())
    inspector.find_nodes()
    (observation,) = inspector.observe(["s"], linearizable=True)
    names = [str(number) for number in range(extents)]
    assert [name for name, seen in observation["extents"].items() if seen["unlisted"]] == names[1:]
    assert [(block["extent"], len(block["held"])) for block in observation["blocks"]] == [
        (name, len(NODES)) for name in names
    ]
    assert observation["steady"] and not observation["gaps"]
