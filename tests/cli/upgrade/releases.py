"""The earlier releases that `make test-upgrade` has built, and what an operator does with them."""

import contextlib
import fcntl
import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[3]
PYTHON = ROOT / "build/venv/bin/python"
# Each release is the folder of its Python package. An earlier one has its source/ beside that.
(NEW,) = (ROOT / "build/venv/lib").glob("python*/site-packages")
V0_2, V0_3, LAST = (
    Path(os.environ[f"SHARDKEEP_{name}"]).resolve() / "package"
    for name in ("RELEASE_0_2", "RELEASE_0_3", "LAST_RELEASE")
)
NAMES = {V0_2: "0.2.0", V0_3: "0.3.0", LAST: "last"}
WIRE_VERSIONS = {V0_2: 3, V0_3: 4, LAST: 4, NEW: 5}


def from_each(*releases):
    return pytest.mark.parametrize("release", releases, ids=NAMES.get)


def with_and_without_disks(size):
    disks = {"memory": [], "disks": ["--disk", size]}
    return pytest.mark.parametrize("flags", disks.values(), ids=disks)


def program_of(release):
    return release / "shardkeep/bin/shardkeep"


def install(shell, release, nodes):
    """For the operator's commands, and for the next start of these nodes."""
    shell.program = program_of(release)
    for node in nodes:
        node["command"][0] = shell.program


def prepare(shell, name, data):
    """The earlier release stores a session and reads it back, so its own faults show as such."""
    shell.run("put", name, "-", "--critical", stdin=data)
    assert shell.run("get", name) == data, "the earlier release has not stored it"


def is_unlocked(arena):
    with open(arena, "rb") as file:
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return False
        fcntl.flock(file, fcntl.LOCK_UN)  # Another thread's new child may share the descriptor.
    return True


def keeps_its_lock_past_its_exit(process):
    """A node of 0.3.0 or earlier does, for as long as somebody reads its files in /proc."""
    with contextlib.suppress(OSError):
        program = Path(f"/proc/{process['pid']}/exe").readlink()
        return "arena" in process and program in map(program_of, (V0_2, V0_3))
    return False


def name_the_cluster(shell, node):
    """The seeds that 0.2.0's `up` has noted lack the id."""
    shell.env["SHARDKEEP_CLUSTER"] = shell.status("--seeds", node["address"])["cluster"]


def upgrade(shell, nodes):
    """The steps of docs/operating/maintenance.md."""
    shell.stop_all(nodes)
    install(shell, NEW, nodes)
    shell.start_nodes(nodes)
    name_the_cluster(shell, nodes[0])
    kept = [each["counters"].get("server.kept_incarnations") for each in shell.status()["nodes"]]
    assert kept == [1] * len(nodes)


def cut_the_power(shell, nodes):
    shell.power_off(nodes)
    shell.start_nodes(nodes)


def roll(shell, node):
    """It comes back as a new incarnation, and is ready once its sessions have rolled."""
    cut_the_power(shell, [node])


def restore_etcd(shell, member, snapshot, token):
    shell.stop(member, signal.SIGKILL)
    flags = {word.split("=")[0]: word for word in member["command"]}
    shutil.rmtree(flags["--data-dir"].split("=", 1)[1])
    same = ("--name", "--data-dir", "--initial-cluster", "--initial-advertise-peer-urls")
    words = ["snapshot", "restore", snapshot, f"--initial-cluster-token={token}"]
    tool = shutil.which("etcdutl") or "etcdctl"
    subprocess.run([tool, *words, *(flags[f] for f in same)], check=True, capture_output=True)
    member["pid"] = shell.start_other(*member["command"]).pid


def take_snapshot(shell, member, name):
    command = ["etcdctl", f"--endpoints={member['address']}", "snapshot", "save", shell.home / name]
    subprocess.run(command, check=True, capture_output=True)
    return shell.home / name
