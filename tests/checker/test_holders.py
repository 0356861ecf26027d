"""Doctored observations: blocks in too few racks."""

import pytest
from arenas import Arenas

BULK = range(10)


@pytest.mark.parametrize(
    "critical, held, broken",
    [(False, 10, []), (False, 9, ["placement"]), (True, 11, []), (True, 10, ["placement"])],
)
def test_a_block_sits_in_the_promised_number_of_racks(run, critical, held, broken):
    run.create(1)
    run.observe(range(held), critical)
    assert run.broken() == broken


def test_a_fault_explains_only_its_own_missing_fragment(run):
    run.create(1)
    run.fault("power_off", 9)
    run.observe(range(9))
    assert run.broken() == []
    run.observe(range(8))
    assert run.broken() == ["placement"]


@pytest.mark.parametrize("named, broken", [((20,), []), ((9, 20), ["placement"])])
def test_a_failed_holder_that_only_etcd_saw_explains_its_fragment(run, named, broken):
    """A node that was only incoming explains nothing: the holder should still have it."""
    run.create(1)
    arenas = Arenas(run)
    arenas.name(9, *named)
    run.fault("power_off", 20)
    arenas.name(9, 9)
    run.observe(range(9))
    assert run.broken() == broken


def test_two_slots_in_one_rack_are_caught(run):
    run.create(1)
    run.observe(BULK, racks=[*range(13), 12])
    assert run.broken() == ["placement"]


def test_the_last_inspection_at_the_end_gives_the_degraded_blocks(run):
    run.create(1)
    run.fault("power_off", 7, 8, 9)
    assert run.verdict()["blocks_degraded_at_end"] is None
    for inspection, (held, degraded) in enumerate([(9, 1), (7, 0), (8, 1), (10, 0)]):
        run.observe(range(held), inspection=inspection)
        run.line("holders", inspected=inspection, when="end")
        assert run.verdict()["blocks_degraded_at_end"] == degraded
