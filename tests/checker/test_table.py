"""The inspector's own reading of marks and listings."""

from lab.check.table import blocks_of


def run_of(ballot: int, end: int, start=0) -> dict:
    return {"ballot": str(ballot), "start": start, "end": end}


def mark(blocks: int, last_run: tuple = ()) -> dict:
    return {"blocks": blocks} | ({"last_run": run_of(*last_run)} if last_run else {})


def entry(number: int, index: int, tier="BULK", ballot=0, held=True, **header) -> dict:
    block = {"index": index, "tier": tier}
    return {
        "header": {"number": number, "ballot": str(ballot), "block": block, **header},
        "held": held,
    }


def manifest(*sealed: dict, last=0) -> dict:
    extents = [{"id": f"e{i}", "mark": m} for i, m in enumerate([*sealed, mark(0)])]
    return {"extents": extents, "critical_first": 0, "critical_last": last}


def test_a_block_is_its_latest_record_within_the_marks():
    listings = {
        ("e0", 0): [entry(0, 0)],
        ("e1", 1): [entry(0, 0, ballot=0), entry(1, 0, ballot=5)],
        ("e1", 2): [entry(0, 0, ballot=5)],
        ("e1", 3): [entry(0, 0, ballot=5, held=False)],
    }
    blocks, gaps = blocks_of(manifest(mark(1, (0, 1))), mark(1, (5, 1)), listings)
    name = {"extent": "e1", "record": 0, "ballot": "5"}
    assert blocks == [name | {"critical": False, "held": [2]}]
    assert gaps == []


def test_a_block_in_the_window_is_critical_whatever_its_records_say():
    entries = [entry(0, 0, "PINNED"), entry(1, 1, "BULK", demotes=0)]
    blocks, _ = blocks_of(manifest(last=1), mark(2, (0, 2)), {("e0", 0): entries})
    assert [block["critical"] for block in blocks] == [False, True]


def test_a_block_is_critical_until_it_is_demoted():
    entries = [entry(0, 0, "PINNED"), entry(1, 1, "WINDOW"), entry(2, 2, "WINDOW", demotes=1)]
    blocks, _ = blocks_of(manifest(last=1), mark(3, (0, 3)), {("e0", 0): entries})
    assert [block["critical"] for block in blocks] == [True, False, True]


def test_a_record_that_nobody_lists_is_a_gap():
    blocks, gaps = blocks_of(manifest(), mark(2, (0, 2)), {("e0", 0): [entry(0, 0)]})
    assert [block["extent"] for block in blocks] == ["e0", None]
    assert gaps == ["e0"]


def test_earlier_runs_are_found_through_the_first_header_of_each():
    first, second = entry(0, 0), entry(1, 1, ballot=5, previous_run=run_of(0, 1))
    blocks, gaps = blocks_of(manifest(), mark(2, (5, 2, 1)), {("e0", 0): [first, second]})
    assert [block["ballot"] for block in blocks] == ["0", "5"] and gaps == []
    _, gaps = blocks_of(manifest(), mark(2, (5, 2, 1)), {("e0", 0): [first]})
    assert gaps == ["e0"]
