"""An upgrade from the last release, which has this tree's wire format and so runs beside it."""

import os
from pathlib import Path

import pytest
from test_after_a_restore import restore_etcd, roll, take_snapshot
from test_upgrade import (
    NEW,
    Client,
    Worker,
    lose_racks_under_load,
    program_of,
    run_adapters,
    start_old_cluster,
    token,
)

LAST = Path(os.environ["SHARDKEEP_LAST_RELEASE"]).resolve() / "package"


def upgrade(shell, node):
    shell.until(lambda: shell.status()["ok_to_stop_any"])
    shell.stop(node)
    shell.program = node["command"][0] = program_of(NEW)
    shell.start_nodes([node])


def cut_the_power(shell, nodes):
    shell.power_off(nodes)
    shell.start_nodes(nodes)


@pytest.mark.parametrize("flags", [[], ["--disk", "192MiB"]], ids=["memory", "disks"])
def test_all_that_the_last_release_stored_opens_whole_during_and_after_the_upgrade(shell, flags):
    nodes = start_old_cluster(shell, LAST, *flags)
    env = shell.env | token(shell, "--tenant", "acme", "--quota", "10GiB")
    idle, busy = workers = [Worker(n, [Client(shell, LAST, env) for _ in "ab"]) for n in range(2)]
    run_adapters(LAST, env, "store")
    shell.run("put", "exported", "-", stdin=b"from before")
    shell.run("export", "exported", "backup")
    for failed in (nodes[:1], nodes if flags else nodes[1:3], []):
        for worker in workers:
            for session in range(3):
                worker.take_a_turn(session)
        cut_the_power(shell, failed)
    listing = idle.check_all()

    busy.clients[0] = Client(shell, NEW, env)
    for number, node in enumerate(nodes):
        upgrade(shell, node)
        busy.take_a_turn(number % 3)
        if number == 5:  # Each release places slots on nodes of the other.
            shell.until(lambda: shell.status()["ok_to_stop_any"])
            cut_the_power(shell, [nodes[0], nodes[-1]])
    for worker in workers:
        worker.clients = [Client(shell, NEW, env) for _ in "ab"]
    assert idle.check_all() == listing
    if flags:
        cut_the_power(shell, nodes)
    else:
        lose_racks_under_load(shell, [busy], [nodes[1], nodes[10]])
    assert idle.check_all() == listing
    busy.check_all()
    run_adapters(NEW, env, "check")
    shell.run("import", "imported", "backup")
    assert shell.run("get", "imported") == b"from before"
    status = shell.status()
    assert (status["alarms"], status["repair"]["lost_blocks"]) == ([], 0)


def test_a_snapshot_of_the_last_release_is_followed_through_a_later_power_cut(shell):
    shell.program = program_of(LAST)
    cluster = shell.up("--racks", 4, "--tolerance", 1, "--disk", "48MiB")
    nodes, (member,) = cluster["nodes"], cluster["etcd"]
    shell.run("put", "s", "-", "--critical", stdin=b"a")
    cut_the_power(shell, nodes)
    shell.run("put", "s", "-", "--critical", stdin=b"b")
    snapshot = take_snapshot(shell, member, "snapshot")

    for node in nodes:
        upgrade(shell, node)
    cut_the_power(shell, nodes)
    roll(shell, nodes[0])
    shell.run("put", "s", "-", "--critical", stdin=b"c")
    restore_etcd(shell, member, snapshot, "new")
    assert b"Sessions recovered: 1. Lost: 0." in shell.run("accept-restore")
    assert shell.run("get", "s") == b"abc"


@pytest.mark.parametrize("upgraded", [0, 1])
def test_a_rollback_amid_an_upgrade_frees_no_session_that_the_snapshot_lacks(shell, upgraded):
    shell.program = program_of(LAST)
    cluster = shell.up_small()
    nodes, (member,) = cluster["nodes"], cluster["etcd"]
    older = take_snapshot(shell, member, "older")
    shell.run("put", "later", "-", "--critical", stdin=b"data")
    for node in nodes[:upgraded]:
        upgrade(shell, node)
    newer = take_snapshot(shell, member, "newer")
    restore_etcd(shell, member, older, "older")

    shell.program = program_of(NEW)
    assert "still runs 0.3.0" in shell.run("accept-restore", "--timeout=15", code=6)
    shell.stop_all(nodes[upgraded:])
    for node in nodes:
        node["command"][0] = program_of(NEW)
    shell.launch(nodes[upgraded:])
    shell.until(lambda: shell.start("accept-restore").wait() == 0)
    assert b"kept on the nodes: later" in shell.run("accept-restore")

    restore_etcd(shell, member, newer, "newer")
    assert b"Sessions recovered: 1. Lost: 0." in shell.run("accept-restore")
    assert shell.run("get", "later") == b"data"


def test_no_session_is_said_to_be_kept_after_the_last_releases_command(shell):
    shell.program = program_of(LAST)
    cluster = shell.up_small()
    nodes, (member,) = cluster["nodes"], cluster["etcd"]
    snapshot = take_snapshot(shell, member, "snapshot")
    shell.run("put", "later", "-", "--critical", stdin=b"a")
    upgrade(shell, nodes[0])
    restore_etcd(shell, member, snapshot, "new")
    shell.program = program_of(LAST)
    shell.run("accept-restore")
    shell.program = program_of(NEW)
    shell.until(lambda: shell.start("accept-restore").wait() == 0)
    said = shell.run("accept-restore")
    assert b"kept on the nodes" not in said
    assert b"only partly there: later" in said
