"""A critical append is acknowledged only if it survives the loss of any three racks.

Seven or eight racks are left, and repair has done all that it will. Either is enough for a majority
after three more, but the dead racks keep their places in the vote.
"""

import time

import pytest
import shardkeep
from rig import Site

BLOCK = b"state" * 10_000


@pytest.mark.parametrize(
    ("racks", "dead", "then"), [(11, 3, 3), (10, 3, 2), pytest.param(12, 3, 3, id="control")]
)
@pytest.mark.known_bug("L3017", "Failed: (Lost|Unavailable).*Before that, status said")
@pytest.mark.takes(60)
def test_a_critical_append_is_refused_or_survives(racks, dead, then):
    with Site(racks, memory="8MiB") as site:
        owner = site.connect(30).create("s")
        owner.append(b"first", critical=True)
        site.cut_power(*range(racks - dead, racks))
        time.sleep(20)
        try:
            owner.append(BLOCK, critical=True)
        except shardkeep.Unavailable:
            return
        time.sleep(4)
        said = site.report()["headline"]

        site.cut_power(*range(then))
        for i in range(then):
            site.launch(i)  # They are back at once, and empty.
        time.sleep(5)
        try:
            assert site.connect(30).resume("s").read(1) == BLOCK
        except shardkeep.Error as error:
            pytest.fail(f"{error!r}. Before that, status said: {said}", pytrace=False)
