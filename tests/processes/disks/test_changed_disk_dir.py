"""Nodes are given another path for their disks. A mistake in that must not cost them their votes."""

import shutil

import pytest
import rig


@pytest.fixture
def site(tmp_path):
    site = rig.Site(3, memory="16MiB")
    for i in site.racks:
        site.flags[i]["disk"] = "32MiB"
    point_at(site, tmp_path / "first")
    with site:
        yield site


def point_at(site, folder):
    for i in site.racks:
        site.flags[i]["disk-dir"] = folder / f"node-{i}"


def test_a_wrong_path_on_all_nodes_loses_nothing(site, tmp_path):
    names = rig.fill(site, 3)
    site.stop(*site.racks)
    point_at(site, tmp_path / "wrong")
    for i in site.racks:
        site.launch(i)
    assert not any(site.is_ready(i, 120) for i in site.racks)
    assert {site.processes[i].poll() for i in site.racks} == {6}
    assert f"disk was in {tmp_path}/first/node-0" in site.log(0)
    point_at(site, tmp_path / "first")
    site.start(*site.racks)
    assert rig.outcomes(site, names) == {"ok": 3}


def test_the_disks_may_move_to_another_path(site, tmp_path):
    names = rig.fill(site, 3)
    site.stop(*site.racks)
    point_at(site, (tmp_path / "first").rename(tmp_path / "second"))
    site.start(*site.racks)
    assert rig.outcomes(site, names) == {"ok": 3}


def test_a_node_starts_blank_at_another_path_on_the_operators_word(site, tmp_path):
    site.stop(0)
    (site.dir / "node-0/moved").touch()
    site.flags[0]["disk-dir"] = tmp_path / "second"
    site.start(0)
    assert f"the disk in {tmp_path}/second" in site.log(0)


def test_a_node_starts_without_its_disk_only_once_that_is_emptied(site, tmp_path):
    site.stop(0)
    site.flags[0].clear()
    site.launch(0)
    assert not site.is_ready(0, 120) and site.processes[0].poll() == 2
    assert f"has a disk in {tmp_path}/first/node-0" in site.log(0)
    shutil.rmtree(tmp_path / "first/node-0")
    site.start(0)
