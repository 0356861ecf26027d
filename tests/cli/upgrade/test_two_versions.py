"""Programs of an earlier wire version beside this one's. No such mistake costs a session."""

import json
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from releases import (
    LAST,
    NEW,
    V0_2,
    V0_3,
    WIRE_VERSIONS,
    from_each,
    install,
    name_the_cluster,
    prepare,
    program_of,
    restore_etcd,
    take_snapshot,
    upgrade,
    with_and_without_disks,
)
from workers import Client

UNAVAILABLE = 6
SHUT_OUT = "etcd does not hold cluster"  # What an earlier release says of an upgraded one.


def start(shell, release, *flags):
    shell.program = program_of(release)
    cluster = shell.up_small(*flags)
    shell.env["SHARDKEEP_CLUSTER"] = "shardkeep"
    prepare(shell, "kept", b"from before")
    return cluster["nodes"], cluster["etcd"][0]


def until_it_says(shell, node, words):
    shell.until(lambda: words in shell.fetch(node["http"], "/readyz")[1] + log_of(node, shell))


def log_of(node, shell):
    """A node's first run has a log of its own."""
    logs = (shell.home / "others.log", shell.home / node["log"])
    return "".join(log.read_text() for log in logs if log.exists())


def keys_in(member):
    """All but the one that any proven read writes."""
    command = ["etcdctl", f"--endpoints={member['address']}", "get", "--prefix", "shardkeep/"]
    listed = subprocess.check_output([*command, "--write-out=json"])
    return [key for key in json.loads(listed)["kvs"] if key.get("value") != "MQ=="]


def try_to_do_harm(shell, release, seed, others):
    """With the earlier program, through a node of its own release."""
    shell.program, env = program_of(release), shell.env
    shell.env = env | {"SHARDKEEP_CLUSTER": "shardkeep"}  # It would take the id for another name.
    flags = ("--seeds", seed["address"], "--timeout", 5)
    commands = [("rm", "kept"), ("recover", "kept"), ("put", "other", "/dev/null")]
    commands += [("forget", node["name"]) for node in others]
    if release != V0_2:
        commands.append(("accept-restore",))
    for words, child in [(words, shell.start(*words, *flags)) for words in commands]:
        errors = child.communicate(timeout=200)[1]
        assert child.returncode in (UNAVAILABLE, 7), (words, errors)
    shell.program, shell.env = program_of(NEW), env


@from_each(V0_2, V0_3, LAST)
def test_each_release_refuses_the_other_and_names_both_versions(shell, release):
    def expect_a_refusal(client, cluster):
        shell.program = program_of(client)
        error = shell.run("get", "kept", "--timeout", 5, code=UNAVAILABLE)
        theirs, own = WIRE_VERSIONS[cluster], WIRE_VERSIONS[client]
        assert f"version {theirs} of shardkeep's protocol, and this program version {own}" in error

    nodes, _ = start(shell, release)
    if release == V0_2:  # It shows no id, and this program calls nobody without one.
        shell.env["SHARDKEEP_CLUSTER"] = "0123456789abcdef"
    expect_a_refusal(NEW, release)
    del shell.env["SHARDKEEP_CLUSTER"]
    upgrade(shell, nodes)
    assert shell.run("get", "kept") == b"from before"
    expect_a_refusal(release, NEW)


@from_each(V0_2, V0_3, LAST)
def test_an_application_that_was_left_running_is_not_told_of_a_loss(shell, release):
    nodes, _ = start(shell, release)
    client = Client(shell, release, shell.env)
    client("owner", "resume", "kept")
    client("reader", "open", "kept")
    upgrade(shell, nodes)
    for call in [("reader", "read", 0), ("owner", "append", b"late"), ("new", "resume", "kept")]:
        error, message = client.outcome_of(*call, timeout=8)
        assert error in ("Unavailable", "InDoubt"), message
    assert shell.run("get", "kept") == b"from before"


@from_each(V0_2, V0_3, LAST)
def test_a_node_that_is_upgraded_alone_waits_and_the_cluster_goes_on(shell, release):
    nodes, _ = start(shell, release)
    early, *others = nodes
    shell.stop(early)
    install(shell, NEW, [early])
    shell.launch([early])
    shell.until(lambda: "stop all nodes" in shell.fetch(early["http"], "/readyz")[1])
    assert shell.fetch(early["http"], "/readyz")[0] == 503
    shell.program = program_of(release)
    shell.run("put", "kept", "-", "--critical", stdin=b", and after")

    shell.stop_all(others)
    install(shell, NEW, others)
    shell.start_nodes(others)
    shell.until_ready(nodes)
    name_the_cluster(shell, early)
    assert shell.run("get", "kept") == b"from before, and after"


@from_each(V0_3, LAST)
@with_and_without_disks("48MiB")
def test_such_a_node_can_go_back(shell, release, flags):
    nodes, _ = start(shell, release, *flags)
    early = nodes[0]
    shell.stop(early)
    install(shell, NEW, [early])
    shell.launch([early])
    shell.until(lambda: "stop all nodes" in shell.fetch(early["http"], "/readyz")[1])
    shell.stop(early)
    install(shell, release, [early])
    shell.start_nodes([early])
    assert all("server.kept_incarnations" in it["counters"] for it in shell.status()["nodes"][:1])
    shell.stop(nodes[1])
    assert shell.run("get", "kept") == b"from before"


@from_each(V0_2, V0_3, LAST)
def test_a_node_that_was_left_running_can_change_nothing(shell, release):
    nodes, _ = start(shell, release)
    left, *others = nodes
    shell.stop_all(others)
    install(shell, NEW, others)
    shell.launch(others)
    shell.until(lambda: shell.start("status", "--seeds", others[0]["address"]).wait() == 0)
    name_the_cluster(shell, others[0])
    shell.until(lambda: shell.start("put", "kept", "/dev/null").wait() == 0)
    # A lone node of 0.2.0 counts the others as up, and so refuses to forget them by itself.
    try_to_do_harm(shell, release, left, [] if release == V0_2 else others)
    until_it_says(shell, left, SHUT_OUT)
    assert shell.run("get", "kept") == b"from before"

    shell.stop(left)
    install(shell, NEW, [left])
    shell.start_nodes([left])
    shell.until_ready(nodes)
    assert shell.run("get", "kept") == b"from before"
    assert shell.status()["alarms"] == []


@pytest.mark.parametrize(
    ("release", "flags"),
    [(V0_2, []), (V0_3, []), (V0_3, ["--disk", "48MiB"]), (LAST, []), (LAST, ["--disk", "48MiB"])],
    ids=["0.2.0", "0.3.0-memory", "0.3.0-disks", "last-memory", "last-disks"],
)
def test_nor_can_nodes_that_are_started_with_the_earlier_release_again(shell, release, flags):
    nodes, member = start(shell, release, *flags)
    upgrade(shell, nodes)
    shell.run("put", "later", "-", "--critical", stdin=b"from after")
    shell.stop_all(nodes)
    before = keys_in(member)

    install(shell, release, nodes)
    shell.launch(nodes)
    until_it_says(shell, nodes[0], SHUT_OUT)
    try_to_do_harm(shell, release, nodes[0], nodes[1:])
    if release != V0_2:
        shell.program = program_of(release)
        shell.run("found", "--etcd", member["address"], code=UNAVAILABLE)
    assert keys_in(member) == before

    upgrade(shell, nodes)
    assert [shell.run("get", name) for name in ("kept", "later")] == [b"from before", b"from after"]


class Appender:
    """Block i is always the same, so a write in doubt may be there or not."""

    def __init__(self, name, client):
        self.name, self.client = name, client
        self.acknowledged = self.calls = 0
        client("owner", "create", name)

    def block(self, index):
        return f"{self.name} {index:6} ".encode() * 200

    def run(self, stop):
        while not stop.is_set() and self.acknowledged < 1500:
            data = self.block(self.acknowledged)
            error, result = self.client.outcome_of("owner", "append", data, timeout=2)
            self.calls += 1
            if error is None:
                assert result == self.acknowledged
                self.acknowledged += 1
                stop.wait(0.02)
                continue
            assert error in ("Unavailable", "InDoubt", "LostForNow", "Fenced"), result
            while not stop.is_set():
                error, result = self.client.outcome_of("owner", "resume", self.name, timeout=2)
                self.calls += 1
                assert error not in ("Lost", "NotFound"), result
                if error is None:
                    length = self.client("owner", "__len__")
                    assert length - self.acknowledged in (0, 1)
                    self.acknowledged = length
                    break


@from_each(V0_2, V0_3, LAST)
def test_an_update_rack_by_rack_that_ignores_all_refusals_loses_no_write(shell, release):
    shell.program = program_of(release)
    nodes = shell.up("--racks", 9)["nodes"]
    appenders = [Appender(f"s{n}", Client(shell, release, shell.env)) for n in range(3)]
    stop = threading.Event()

    def let_each_call():
        for it, run, goal in [(it, run, it.calls + 2) for it, run in zip(appenders, runs)]:
            shell.until(lambda: it.calls >= goal or run.done())

    with ThreadPoolExecutor(len(appenders)) as pool:
        runs = [pool.submit(it.run, stop) for it in appenders]
        try:
            for node in nodes:
                let_each_call()
                shell.stop(node)
                install(shell, NEW, [node])
                shell.launch([node])
                shell.until(lambda: shell.fetch(node["http"], "/readyz")[0] != 0)
        finally:
            stop.set()
    shell.until_ready(nodes)
    name_the_cluster(shell, nodes[0])
    for it, run in zip(appenders, runs):
        run.result()
        blocks = [it.block(index) for index in range(it.acknowledged + 1)]
        assert it.acknowledged > 2
        assert shell.run("get", it.name) in (b"".join(blocks), b"".join(blocks[:-1]))
    assert shell.status()["repair"]["lost_blocks"] == 0


@from_each(V0_3, LAST)
def test_a_rollback_beside_such_a_node_frees_no_session_that_the_snapshot_lacks(shell, release):
    nodes, member = start(shell, release)
    left, *others = nodes
    older = take_snapshot(shell, member, "older")
    shell.run("put", "later", "-", "--critical", stdin=b"data")
    newer = take_snapshot(shell, member, "newer")
    shell.stop_all(others)
    install(shell, NEW, others)
    shell.launch(others)
    shell.until(lambda: shell.start("get", "later").wait() == 0)

    restore_etcd(shell, member, older, "older")
    assert left["name"] in shell.run("accept-restore", "--timeout=15", code=UNAVAILABLE)
    shell.stop(left)
    install(shell, NEW, [left])
    shell.launch([left])
    shell.until(lambda: shell.start("accept-restore").wait() == 0)
    assert b"kept on the nodes: later" in shell.run("accept-restore")

    restore_etcd(shell, member, newer, "newer")
    assert b"Sessions recovered: 2. Lost: 0." in shell.run("accept-restore")
    assert shell.run("get", "later") == b"data"
