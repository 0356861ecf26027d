"""A stream gives the version of its start, also during a rolling restart.

Nodes forget at a restart which overwritten blocks they hold for it.
"""

import subprocess

import pytest
import shardkeep
from rig import PROGRAM, Site, holders, until


@pytest.mark.parametrize("restarts", [5, pytest.param(0, id="control")])
@pytest.mark.known_bug("H3054", "Failed: Unavailable.*was changed")
def test_a_stream_keeps_its_version_over_restarts(restarts):
    with Site(15, memory="48MiB") as site:
        owner = site.connect(30).create("s")
        for _ in range(150):  # More than a stream fetches ahead.
            owner.append(bytes(2 << 20))
        blocks = iter(site.connect(30).open("s").blocks())
        next(blocks)
        owner.write(149, b"new" * 100_000)
        for i in holders(site, "s")[:restarts]:
            words = [PROGRAM, "ok-to-stop", f"rack-{i}", "--seeds", site.seeds]
            until(lambda: subprocess.run(words, capture_output=True).returncode == 0)
            site.stop(i)
            site.start(i)
        try:
            assert {block[0] for _, block in blocks} == {0}
        except shardkeep.Error as error:
            pytest.fail(repr(error), pytrace=False)
