"""Nodes with disks that meet many sessions, a blank disk, or a full or damaged index."""

import json
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest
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
def test_no_node_is_ready_before_the_sessions_of_a_blank_steward_are_revived(case):
    with SiteWithDisks(4) as site:
        names = fill(site, 60)
        for node in range(3):
            site.cut_power(*site.racks)
            if case == "blank":
                shutil.rmtree(site.disk(node))
            site.start(*site.racks)
        assert outcomes(site, names) == {"ok": len(names)}


@pytest.mark.takes(60)
def test_no_node_may_stop_while_sessions_await_their_revival():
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
def test_a_cluster_whose_index_is_full_revives_every_session(case):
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
def test_a_node_starts_although_its_index_has_forgotten_a_table(case):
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
        site.launch(0)
        assert site.is_ready(0, 120), site.log(0)[-200:]
