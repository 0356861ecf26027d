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
    site.flags[0]["disk-dir"] = tmp_path / "second"
    site.start(0, switches=["--replace"])
    assert f"the disk in {tmp_path}/second" in site.log(0)


def test_a_node_starts_without_its_disk_only_once_it_is_forgotten(site, tmp_path):
    site.stop(0)
    site.flags[0].clear()
    site.launch(0)
    assert not site.is_ready(0, 120) and site.processes[0].poll() == 6
    assert f"disk was in {tmp_path}/first/node-0, and it has no --disk" in site.log(0)
    site.run("forget", "node-0")
    site.start(0)


def test_a_disk_that_was_taken_away_is_forgotten(site, tmp_path):
    site.stop(0)
    shutil.rmtree(site.flags[0]["disk-dir"])
    site.flags[0].clear()
    site.start(0, switches=["--replace"])
    site.stop(0)
    site.flags[0].update({"disk": "32MiB", "disk-dir": tmp_path / "second"})
    site.start(0)
    assert f"the disk in {tmp_path}/second" in site.log(0)


@pytest.mark.parametrize("then", ["no_disk", "another_path"])
def test_so_is_one_that_was_refused(tmp_path, then):
    site = rig.Site(3, memory="16MiB")
    site.flags[1].update({"disk": "32MiB", "disk-dir": tmp_path / "theirs"})
    with site:
        site.stop(0, 1)
        site.launch(0, **site.flags[1])
        assert site.processes[0].wait(120) == 2 and "belongs to another node" in site.log(0)
        site.flags[0]["disk-dir"] = tmp_path / "ours"
        if then == "no_disk":
            site.flags[0].clear()
        site.start(0, 1)


@pytest.fixture
def plain_site(tmp_path):
    """Each disk is in its node's `dir`, as it is by default."""
    site = rig.Site(3, memory="16MiB")
    for i in site.racks:
        site.flags[i].update(disk="32MiB", dir=tmp_path / f"first-{i}")
    with site:
        yield site


def test_a_wrong_dir_on_all_nodes_loses_nothing_and_a_renamed_one_is_accepted(plain_site, tmp_path):
    site, names = plain_site, rig.fill(plain_site, 3)
    site.cut_power(*site.racks)
    for _ in range(2):  # Their services try again.
        for i in site.racks:
            site.launch(i, dir=tmp_path / f"wrong-{i}")
        assert not any(site.is_ready(i, 120) for i in site.racks)
        assert {site.processes[i].poll() for i in site.racks} == {6}
    assert "its --dir is new" in site.log(0)
    for i in site.racks:
        site.flags[i]["dir"] = (tmp_path / f"first-{i}").rename(tmp_path / f"second-{i}")
    site.start(*site.racks)
    assert rig.outcomes(site, names) == {"ok": 3}


@pytest.mark.parametrize("word", ["forget", "replace"])
def test_a_new_machine_may_have_another_dir_on_the_operators_word(plain_site, tmp_path, word):
    site, names = plain_site, rig.fill(plain_site, 3)
    site.cut_power(0)
    (folder := tmp_path / "second").mkdir()
    if word == "forget":
        site.launch(0, dir=folder)
        assert site.processes[0].wait(120) == 6
        site.run("forget", "node-0")
    site.flags[0]["dir"] = folder
    site.start(0, switches=["--replace"] if word == "replace" else [])
    assert rig.outcomes(site, names) == {"ok": 3}
