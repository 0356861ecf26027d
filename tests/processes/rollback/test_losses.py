"""What `accept-restore` says of the sessions that it cannot bring back whole."""

import json
import subprocess

from rig import PROGRAM, Site, until
from test_changed_members import lose_etcd, read_all
from test_procedure import save_snapshot


def accept(site: Site, *flags: str) -> tuple[int, str]:
    words = [PROGRAM, "accept-restore", "--seeds", site.seeds, *flags]
    done = subprocess.run(words, capture_output=True, text=True, check=False)
    return done.returncode, done.stdout


def fragments(site: Site) -> int:
    return json.loads(site.run("status", "--json"))["memory"]["fragments"]


def test_a_session_whose_blocks_are_given_up_is_named_and_counted():
    with Site(4) as site:
        with site.connect(30).create("s") as session:
            session.append(bytes(50_000))
        save_snapshot(site, "snapshot")
        lose_etcd(site, "snapshot")
        # One fragment stays, of the two that the block needs.
        reports = json.loads(site.run("status", "--json"))["nodes"]
        kept = max(reports, key=lambda node: node["memory"]["fragments"])["name"]
        wiped = [i for i in site.racks if f"node-{i}" != kept]
        site.cut_power(*wiped)
        for i in wiped:
            site.launch(i)
        for flags in (["--without-newer-nodes"], []):
            code, said = accept(site, *flags)
            assert code == 0
            assert "s: recovered, but 1 of its blocks could not be found" in said
            assert "Lost: 1." in said
        assert read_all(site, "s") == ["Lost"]


def test_a_session_that_the_snapshot_lacks_is_named_and_kept_until_it_is_given_up():
    with Site(4) as site:
        save_snapshot(site, "snapshot")
        with site.connect(30).create("später") as session:
            session.append(b"data")
        lose_etcd(site, "snapshot")
        for _ in range(2):
            code, said = accept(site)
            assert code == 0
            assert "Not in the snapshot, and kept on the nodes: später\n" in said
        assert fragments(site) > 0
        assert "and given up: später\n" in accept(site, "--free-later-sessions")[1]
        until(lambda: fragments(site) == 0)
