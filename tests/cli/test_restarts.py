"""Nodes that restart with their memory intact, old or gone (R4)."""

import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

NAMES = [f"s{number}" for number in range(20)]


def up(shell, racks=5):
    cluster = shell.up("--racks", racks, "--tolerance", 1)
    for name in NAMES:
        shell.run("put", name, "-", "--critical", stdin=name.encode())
    return cluster


def assert_all_are_whole_and_writable(shell):
    for name in NAMES:
        shell.run("put", name, "-", "--critical", stdin=b"+")
        assert shell.run("get", name) == name.encode() + b"+"


def roll_back_around(shell, nodes, change, in_place=True):
    for node in nodes:
        shutil.copy(node["arena"], shell.home / node["name"])
    change()
    shell.stop_all(nodes, signal.SIGKILL)
    for node in nodes:
        if not in_place:
            os.remove(node["arena"])
        shutil.copy(shell.home / node["name"], node["arena"])
    shell.start_nodes(nodes)


def makers_of_segments():
    rows = [line.split() for line in Path("/proc/sysvipc/shm").read_text().splitlines()]
    return {row[1]: int(row[rows[0].index("cpid")]) for row in rows[1:]}


older_segments = set()


@pytest.fixture(autouse=True)
def note_older_segments():
    """A segment outlives its maker, whose process id may then go to one of this test's nodes."""
    older_segments.clear()
    older_segments.update(makers_of_segments())


def witnesses_made_by(pid):
    makers = makers_of_segments()
    return [id for id in makers if makers[id] == pid and id not in older_segments]


def test_a_crash_of_every_node_loses_nothing(shell):
    nodes = up(shell)["nodes"]
    shell.stop_all(nodes, signal.SIGKILL)
    shell.start_nodes(nodes)
    assert_all_are_whole_and_writable(shell)


def test_crashes_of_one_node_after_another_lose_nothing(shell):
    for node in up(shell)["nodes"]:
        shell.stop(node, signal.SIGKILL)
        shell.start_nodes([node])
    assert_all_are_whole_and_writable(shell)


def test_reboots_of_one_node_after_another_lose_nothing_if_each_is_awaited(shell):
    for node in up(shell)["nodes"]:
        shell.power_off([node])
        shell.start_nodes([node])
    assert_all_are_whole_and_writable(shell)


def test_a_node_that_lost_its_memory_says_what_it_waits_for(shell):
    node = up(shell)["nodes"][0]
    shell.run("repair", "--pause")
    shell.power_off([node])
    shell.launch([node])
    shell.until(lambda: "repair is paused" in shell.fetch(node["http"], "/readyz")[1])
    assert "shardkeep_catching_up 1" in shell.fetch(node["http"], "/metrics")[1]
    shell.run("repair", "--resume")
    shell.until_ready([node])


@pytest.mark.parametrize("in_place", [True, False])
def test_old_memory_on_every_node_never_gives_a_shorter_session(shell, in_place):
    nodes = up(shell)["nodes"]
    roll_back_around(shell, nodes, lambda: shell.run("put", "s0", "-", stdin=b"new"), in_place)
    shell.run("get", "s0", code=5)
    shell.run("put", "s0", "-", stdin=b"more", code=5)


def test_recover_makes_a_lost_session_writable_and_says_what_may_be_missing(shell):
    nodes = up(shell)["nodes"]
    assert b"nothing was changed" in shell.run("recover", "s0")
    shell.run("recover", "", code=2)
    roll_back_around(shell, nodes, lambda: shell.run("put", "s0", "-", stdin=b"new"))
    assert "recover" in shell.run("put", "s0", "-", stdin=b"more", code=5)

    report = shell.run("recover", "s0")
    assert b"1 block," in report and b"Acknowledged writes" in report and b"can be read" in report
    shell.run("put", "s0", "-", stdin=b"more")
    assert shell.run("get", "s0") == b"s0more"


def test_recover_names_the_blocks_that_are_lost(shell):
    nodes = up(shell)["nodes"][:3]
    shell.run("put", "s0", "-", "--block-size", "2", stdin=b"more")
    shell.power_off(nodes)
    shell.start_nodes(nodes)
    assert shell.run("recover", "s0").endswith(b"truncate them: 0-2\n")


def test_a_clean_restart_keeps_the_votes_while_etcd_is_frozen(shell):
    cluster = up(shell)
    nodes = cluster["nodes"]
    shell.stop_all(nodes)
    for member in cluster["etcd"]:
        os.kill(member["pid"], signal.SIGSTOP)
    shell.launch(nodes)
    for node in nodes:
        shell.until(lambda: "kept_incarnations_total 1" in shell.fetch(node["http"], "/metrics")[1])
    for member in cluster["etcd"]:
        os.kill(member["pid"], signal.SIGCONT)
    shell.until_ready(nodes)
    assert_all_are_whole_and_writable(shell)


def test_a_witness_lasts_until_its_arena_is_deleted(shell):
    first, second, third = shell.up_small()["nodes"]
    makers = [node["pid"] for node in (first, second, third)]
    shell.stop_all([first, second, third], signal.SIGKILL)
    os.remove(second["arena"])
    shell.launch([first])
    shell.until(lambda: shell.fetch(first["http"], "/healthz")[0] == 200)
    assert [len(witnesses_made_by(pid)) for pid in (*makers, first["pid"])] == [1, 0, 1, 0]
    shell.run("down")
    assert [witnesses_made_by(pid) for pid in makers] == [[], [], []]


@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGTERM])
def test_a_witness_that_is_removed_while_in_use_is_made_again(shell, how):
    nodes = up(shell)["nodes"]
    removed = {id for node in nodes for id in witnesses_made_by(node["pid"])}
    assert len(removed) == len(nodes)
    subprocess.run(["ipcrm", *(f"--shmem-id={id}" for id in removed)], check=True)
    if how == signal.SIGKILL:  # A clean stop need not wait for the next check.
        shell.until(lambda: all(set(witnesses_made_by(n["pid"])) - removed for n in nodes))
        shell.run("put", "later", "-", stdin=b"changes the new witnesses")
    shell.stop_all(nodes, how)
    shell.start_nodes(nodes)
    assert_all_are_whole_and_writable(shell)


def test_a_node_raises_an_alarm_while_its_arena_or_its_identity_is_missing(shell):
    node = shell.up_small()["nodes"][0]
    folder = Path(node["command"][node["command"].index("--dir") + 1])
    for path, word in ((Path(node["arena"]), "arena"), (folder / "node-id", "node-id")):
        moved = path.rename(path.with_name("moved"))
        shell.until(lambda: any(word in alarm for alarm in shell.status()["alarms"]))
        moved.rename(path)
        shell.until(lambda: shell.status()["alarms"] == [])


def test_a_node_that_cannot_see_anothers_arena_leaves_its_witness_alone(shell):
    hide = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs none /dev/shm && exec "$@"', "sh"]
    if subprocess.run([*hide, "true"], capture_output=True).returncode != 0:
        pytest.skip("making a mount namespace needs root")
    first, second, _ = shell.up_small()["nodes"]
    shell.stop_all([first, second], signal.SIGKILL)
    contained = shell.start_other(*hide, *second["command"], "--replace")
    shell.until(lambda: shell.fetch(second["http"], "/healthz")[0] == 200)
    # Its own arena goes with the namespace, where no other node can tell.
    contained.kill()
    contained.wait()
    subprocess.run(["ipcrm", "-m", *witnesses_made_by(contained.pid)], check=True)
    assert len(witnesses_made_by(first["pid"])) == 1
