"""A node goes on with files that were removed under it, but a restart would not find them."""

import os
import shutil

import pytest
from rig import Site, fill, until


@pytest.mark.parametrize("removed", ["fragments", "fragments.index", ".", "replaced"])
def test_status_does_not_promise_that_a_removed_disk_outlives_a_power_cut(removed):
    site = Site(3)
    for i in site.racks:
        site.flags[i].update({"disk": "32MiB", "tolerance": 1})
    with site:
        fill(site, 2)
        until(lambda: site.report()["outlives_a_power_cut"], 120)
        path = site.dir / "node-1/disk" / removed.replace("replaced", "fragments")
        shutil.rmtree(path) if path.is_dir() else path.unlink()
        if removed == "replaced":
            path.touch()
        until(lambda: any("disk's files" in alarm for alarm in site.report()["alarms"]))
        assert not site.report()["outlives_a_power_cut"]


def test_nor_that_a_disk_without_the_logs_of_its_index_does():
    site = Site(3)
    for i in site.racks:
        site.flags[i].update({"disk": "32MiB", "tolerance": 1})
    with site:
        fill(site, 2)
        until(lambda: site.report()["outlives_a_power_cut"], 120)
        for log in (site.dir / "node-1/disk").rglob("*.log"):
            log.unlink()
        until(lambda: not site.report()["outlives_a_power_cut"], 10)


@pytest.mark.parametrize(
    "name, harm",
    [
        ("fragments", "cut"),
        ("*.log", "cut"),
        ("*.sst", "removed"),
        ("*.sst", "cut"),
        ("MANIFEST-*", "removed"),
        ("CURRENT", "removed"),
    ],
)
def test_nor_that_a_disk_does_of_which_any_other_part_is_gone(name, harm):
    site = Site(3)
    for i in site.racks:
        site.flags[i].update({"disk": "32MiB", "tolerance": 1})
    with site:
        fill(site, 2)
        site.stop(1)
        site.start(1)  # That turns the index's log into a table.
        until(lambda: site.report()["outlives_a_power_cut"], 120)
        for path in (site.dir / "node-1/disk").rglob(name):
            os.truncate(path, 0) if harm == "cut" else path.unlink()
        until(lambda: any("disk's files" in alarm for alarm in site.report()["alarms"]))
        assert not site.report()["outlives_a_power_cut"]
