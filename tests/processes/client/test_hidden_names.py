"""A block's name is given twice while the holders of the first are silent."""

import os
import signal
import subprocess
import time
from contextlib import suppress
from pathlib import Path

import pytest
import shardkeep
from rig import PROGRAM


def holders(cluster, name):
    """The processes whose arena has this name in it."""

    def arena(pid):
        maps = [line.split() for line in Path(f"/proc/{pid}/maps").read_text().splitlines()]
        return max(
            (Path(m[-1]) for m in maps if m[1] == "rw-s" and Path(m[-1]).is_file()),
            key=lambda path: path.stat().st_size,
        )

    return {
        node["pid"] for node in cluster.nodes if name.encode() in arena(node["pid"]).read_bytes()
    }


@pytest.mark.parametrize("spared", [0, 1], ids=["all holders silent", "control"])
@pytest.mark.takes(30)
def test_a_name_stays_unique_while_its_holders_are_silent(spared):
    with shardkeep.LocalCluster(racks=14, nodes_per_rack=3, memory="16MiB") as cluster:
        for number in range(10):  # Until the open extent has its majority on other nodes.
            plan, late = f"the plan {number}", f"a late block {number}"
            with cluster.connect() as client, client.create(name := f"s{number}") as session:
                session.append(b"old", name=plan)
                session.append_batch([b"x"] * 4300)  # This begins a second extent.
                time.sleep(1)
                session.append(b"y", critical=True, name=late)
            silent = holders(cluster, plan)
            if len(holders(cluster, late) - silent) >= 9:
                break
        silent = sorted(silent)[spared:]
        try:
            for pid in silent:
                os.kill(pid, signal.SIGSTOP)
            session = cluster.connect().resume(name)
            if not spared:
                for describe in (session.list, lambda: session.info(0), lambda: session.find(plan)):
                    with pytest.raises(shardkeep.LostForNow):
                        describe()
                assert session.info(4301).name == late
                listed = subprocess.check_output(
                    [PROGRAM, "ls", name, "--seeds", cluster.seeds], text=True
                )
                assert listed.splitlines()[1].split() == ["0", "?", "lost"] and late in listed
            with suppress(shardkeep.Exists, shardkeep.LostForNow):  # Either is honest.
                session.append(b"new", name=plan)
        finally:
            for pid in silent:
                os.kill(pid, signal.SIGCONT)
        time.sleep(5)
        session = cluster.connect().resume(name)
        named = [block.index for block in session.list() if block.name == plan]
        assert len(named) == 1, f"find gives {session.read(session.find(plan))}"
