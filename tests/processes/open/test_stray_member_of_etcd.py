"""One of etcd's three members comes back as an etcd of its own, and is mended a little later.

That happens if an operator restores a snapshot on the broken member alone, or if a script starts
it blank as a new cluster. The other two have the majority and all data throughout. They have short
hiccups, which only hasten what hedged reads otherwise do within a minute.
"""

import contextlib
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import rig
import shardkeep
from members_of_etcd import SiteWithMembers


def create(site, name):
    try:
        site.connect(3).create(name).append(b"x", critical=True)
    except shardkeep.Error as error:
        return type(error).__name__
    return "ok"


@pytest.mark.parametrize("member", ["from-a-snapshot", "blank", "control-only-down"])
@pytest.mark.known_bug("H3033", r"assert \(rig.outcomes.*Unavailable")
@pytest.mark.takes(80)
def test_the_cluster_works_once_the_member_is_mended(member):
    with SiteWithMembers(9) as site:
        names = rig.fill(site, 20)
        snapshot = f"{site.dir}/snapshot"
        site.ctl("snapshot", "save", snapshot)
        site.kill("e2")
        alone = ["--name=e2", f"--data-dir={site.dir}/stray"]
        alone += ["--initial-cluster=e2=http://127.0.0.1:23102"]
        alone += ["--initial-advertise-peer-urls=http://127.0.0.1:23102"]
        if member == "from-a-snapshot":
            tool = shutil.which("etcdutl") or "etcdctl"
            subprocess.run([tool, "snapshot", "restore", snapshot, *alone], check=True)
        if "control" not in member:
            site.start_member(2, *alone)
        time.sleep(3)

        with ThreadPoolExecutor(20) as pool:
            for turn in range(10):
                for name in "e0", "e1":
                    site.processes[name].send_signal(signal.SIGSTOP)
                for i in range(10):
                    pool.submit(create, site, f"during-{turn}-{i}")
                time.sleep(0.3)
                for name in "e0", "e1":
                    site.processes[name].send_signal(signal.SIGCONT)
                time.sleep(1.5)

        site.kill("e2")
        site.start_member(2)
        with contextlib.suppress(TimeoutError):
            rig.until(lambda: "ALARM" not in site.status(), 20)
        print(site.status())
        assert (rig.outcomes(site, names), create(site, "new")) == ({"ok": 20}, "ok")
