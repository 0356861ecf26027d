"""A system call that fails at a node's start proves nothing about the file, so all are kept."""

import pytest
import rig

UNAVAILABLE = 6  # The service starts the node again after this exit code.


@pytest.mark.parametrize(
    "files, stand_in",
    [
        # A link to itself cannot be examined, and this memory cannot be read.
        pytest.param("disk/fragments.index/*.sst", None, id="table"),
        pytest.param("node-id", "/proc/self/mem", id="node-id"),
        pytest.param("etcd-id", "/proc/self/mem", id="etcd-id"),
        pytest.param("last-start", "/proc/self/mem", id="last-start"),
    ],
)
def test_sessions_come_back_once_the_error_has_passed(files, stand_in):
    site = rig.Site(3, memory="16MiB")
    for i in site.racks:
        site.flags[i]["disk"] = "32MiB"
    with site:
        names = rig.fill(site, 3)
        site.stop(*site.racks)
        site.start(*site.racks)  # This turns the index's log into a table.
        site.cut_power(*site.racks)
        for i in site.racks:
            file = min((site.dir / f"node-{i}").glob(files))
            aside = file.rename(site.dir / "aside")
            file.symlink_to(stand_in or file)
            site.launch(i)
            assert not site.is_ready(i, 60)
            assert site.processes[i].poll() == UNAVAILABLE, site.log(i)
            assert "damaged" not in site.log(i) and "counts as blank" not in site.log(i)
            aside.replace(file)
        site.start(*site.racks)
        assert rig.outcomes(site, names) == {"ok": 3}
