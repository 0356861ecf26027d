"""A start that is refused changes nothing, so a disk that was mixed up can be given back."""

import pytest
import rig


@pytest.mark.parametrize("size", ["32MiB", "64MiB"], ids=["control_same_size", "larger"])
def test_a_disk_that_another_node_refused_serves_its_own(size):
    site = rig.Site(3, memory="16MiB")
    for i in site.racks:
        site.flags[i]["disk"] = size if i == 0 else "32MiB"
    with site:
        site.stop(0, 1)
        site.launch(0, **{"disk-dir": site.dir / "node-1/disk"})
        assert not site.is_ready(0, 30) and "belongs to another node" in site.log(0)
        site.launch(0, **{"disk-dir": site.dir / "node-0/disk"})
        site.launch(1)
        assert site.is_ready(1, 30), site.log(1)[-200:]
