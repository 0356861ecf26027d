"""Nodes with disks that meet many sessions, a blank disk, or a full or damaged index."""

import contextlib
import json
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
import shardkeep
from rig import Site, fill, outcomes, until, until_refused


class SiteWithDisks(Site):
    def __init__(self, racks):
        super().__init__(racks, memory="4MiB")
        for i in self.racks:
            self.flags[i].update(disk="32MiB")

    def disk(self, i):
        return self.dir / f"node-{i}" / "disk"


def fill_the_index(session):
    def append(batch):
        names = [f"{batch}-{i:0200}" for i in range(200)]
        session.append_batch([b"x"] * len(names), names=names, critical=True)

    assert until_refused(append, 1000)


@pytest.mark.parametrize("case", ["blank", "control"])
@pytest.mark.takes(30)
def test_no_node_is_ready_before_the_sessions_of_a_blank_disk_are_repaired(case):
    with SiteWithDisks(4) as site:
        names = fill(site, 60)
        for node in range(3):
            site.cut_power(*site.racks)
            if case == "blank":
                shutil.rmtree(site.disk(node))
            site.start(*site.racks, switches=["--replace"] if case == "blank" else [])
        assert outcomes(site, names) == {"ok": len(names)}


@pytest.mark.takes(60)
def test_no_node_may_stop_while_sessions_await_their_disks():
    with SiteWithDisks(6) as site:
        names = fill(site, 20)
        site.cut_power(*site.racks)
        for i in range(4):
            site.launch(i)

        def report_once_all_are_checked():
            report = json.loads(site.http(0, "/status.json"))
            return f"{len(names)} sessions cannot be reached" in report["headline"] and report

        report = until(report_once_all_are_checked, 200)
        assert not report["ok_to_stop_any"] and not report["outlives_a_power_cut"]
        site.start(4, 5)
        assert outcomes(site, names) == {"ok": len(names)}


@pytest.mark.parametrize("case", ["full", "control"])
@pytest.mark.takes(120)
def test_a_cluster_whose_index_is_full_brings_back_every_session(case):
    with SiteWithDisks(3) as site:
        client = site.connect(30)
        names = [f"{i:0200}" for i in range(900)]

        def create(name):
            with client.create(name) as session:
                session.append(name.encode(), critical=True)

        def resume(name):
            with client.resume(name) as session:
                return session.read(0).decode()

        list(ThreadPoolExecutor(8).map(create, names))
        if case == "full":
            fill_the_index(client.create("tiny"))
        site.cut_power(*site.racks)
        for i in site.racks:
            site.launch(i)
        site.is_ready(0, 60)
        assert list(ThreadPoolExecutor(8).map(resume, names)) == names


@pytest.mark.parametrize("case", ["cut_short", "control"])
def test_a_node_starts_although_its_index_has_lost_track_of_a_table(case):
    with SiteWithDisks(3) as site:
        index = site.disk(0) / "fragments.index"
        session = site.connect(30).create("s")
        while not any(index.glob("*.sst")):
            session.append_batch([bytes(100)] * 50, critical=True)
        until(lambda: len(list(index.glob("*.log"))) == 1)
        session.append(b"last", critical=True)
        site.stop(0)
        if case == "cut_short":
            manifest = max(index.glob("MANIFEST-*"))
            manifest.write_bytes(manifest.read_bytes()[:-40])
        site.launch(0, *(["--replace"] if case == "cut_short" else []))
        assert site.is_ready(0, 120), site.log(0)[-200:]


@pytest.fixture
def mount():
    mounted = []

    def mount(folder, size):
        folder.mkdir()
        command = ["mount", "-t", "tmpfs", "-o", size, "tmpfs", folder]
        if subprocess.run(command, check=False).returncode:
            pytest.skip("needs the right to mount")
        mounted.append(folder)

    yield mount
    for folder in mounted:
        subprocess.run(["umount", "--lazy", folder], check=True)


@pytest.mark.parametrize("case", ["exact", "control"])
@pytest.mark.takes(60)
def test_a_node_stays_within_the_size_of_its_disk(case, tmp_path, mount):
    site = SiteWithDisks(3)
    size = "size=32m" if case == "exact" else "size=64m"
    for i in site.racks:
        folder = site.flags[i]["disk-dir"] = tmp_path / str(i)
        mount(folder, size)
    with site:
        session = site.connect(30).create("tiny")

        def ended():
            return [site.log(i)[-200:] for i in site.racks if site.has_ended(i)]

        with contextlib.suppress(shardkeep.Error):
            for _ in range(2):
                fill_the_index(session)
                session.truncate(0)
                until(lambda: ended() or not until_refused(lambda _: session.append(b"x"), 1), 120)
        assert not ended()
        assert session.read(0) == b"x" and len(session) == 1


@pytest.mark.takes(60)
def test_the_index_and_the_fragments_take_turns_at_one_disk(tmp_path, mount):
    site = SiteWithDisks(3)
    for i in site.racks:
        site.flags[i]["disk-dir"] = tmp_path / str(i)
        mount(tmp_path / str(i), "size=32m")
    with site:
        client = site.connect(60)
        small = [client.create(f"small-{i}") for i in range(16)]
        large, block = client.create("large"), bytes(range(256)) * 1024

        def fill_with_small(session):
            return until_refused(lambda _: session.append(bytes(1900), critical=True), 10_000)

        def fill_with_large():
            assert not any(map(site.has_ended, site.racks)), site.log(0)[-200:]
            until_refused(lambda _: large.append(block, critical=True), 1000)
            return len(large) * len(block)

        assert all(ThreadPoolExecutor(16).map(fill_with_small, small))
        taken = 1900 * sum(map(len, small))
        assert sum(file.stat().st_size for file in tmp_path.glob("0/*/*")) > 12 << 20
        for i in range(16):
            client.delete(f"small-{i}")
        until(lambda: fill_with_large() > 1.8 * taken, 120)
        site.cut_power(*site.racks)
        site.start(*site.racks)
        assert [data for _, data in client.resume("large").blocks()] == [block] * len(large)


def test_the_log_stays_json_if_it_quotes_a_damaged_index():
    with SiteWithDisks(3) as site:
        site.stop(0)
        (site.disk(0) / "fragments.index/CURRENT").write_bytes(b"MANIFEST-\xff\xfe\n")
        site.flags[0]["disk-dir"] = site.disk(0).rename(site.dir / "node-0/d\udce9p\udcf4t")
        site.start(0, switches=["--replace"])
        assert any("blank" in json.loads(line)["message"] for line in site.log(0).splitlines())


def test_a_node_that_starts_on_a_full_file_system_says_so_and_keeps_its_data(tmp_path, mount):
    site = SiteWithDisks(3)
    for i in site.racks:
        site.flags[i]["disk-dir"] = tmp_path / str(i)
        mount(tmp_path / str(i), "size=40m")
    with site:
        names = fill(site, 10)
        site.cut_power(*site.racks)
        for i in site.racks:
            ballast = tmp_path / str(i) / "ballast"
            with pytest.raises(OSError, match="No space"):
                ballast.write_bytes(bytes(40 << 20))
            site.launch(i)
            until(lambda i=i: site.has_ended(i))
            assert "No space left" in site.log(i) and "Assertion" not in site.log(i)
            ballast.unlink()
        site.start(*site.racks)
        assert outcomes(site, names) == {"ok": len(names)}
