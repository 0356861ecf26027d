"""The cluster is stopped for its upgrade while a draft waits to replace a session."""

from releases import LAST, NEW, V0_3, from_each, install, program_of, with_and_without_disks
from workers import Client

OLD_DATA, NEW_DATA = b"old" * 100_000, b"new" * 100_000


def stop(shell, nodes, others):
    shell.stop_all(nodes)
    shell.env["SHARDKEEP_SEEDS"] = shell.env["SHARDKEEP_SEEDS"].split("@")[0] + "@"
    shell.env["SHARDKEEP_SEEDS"] += ",".join(node["address"] for node in others)
    shell.until(lambda: shell.status()["nodes_up"] == len(others))


@from_each(V0_3, LAST)
@with_and_without_disks("48MiB")
def test_a_name_whose_replacement_was_waiting_has_one_whole_session(shell, release, flags):
    """The sessions lie on one node of each rack, and the drafts on the other."""
    shell.program = program_of(release)
    nodes = shell.up_small("--nodes-per-rack", 2, *flags)["nodes"]
    first, second = nodes[::2], nodes[1::2]
    shell.env["SHARDKEEP_SEEDS"] = shell.status()["cluster"] + "@"
    shell.env["SHARDKEEP_SEEDS"] += first[0]["address"]
    shell.run("repair", "--pause")
    stop(shell, second, first)
    for name in ("plain", "resumed"):
        shell.run("put", name, "-", "--critical", stdin=OLD_DATA)
    shell.run("put", "resumed", "-", "--critical", stdin=b"+")
    shell.launch(second)
    shell.until(lambda: shell.status()["nodes_up"] == len(nodes))
    stop(shell, first, second)
    publisher = Client(shell, release, shell.env)
    for name in ("plain", "resumed"):
        publisher(name, "create", name, draft=True)
        publisher(name, "append", NEW_DATA, critical=True)
        publisher(name, "publish", replace=True, timeout=15, raises="InDoubt")

    shell.stop_all(second)
    install(shell, NEW, nodes)
    shell.launch(nodes)
    shell.until(lambda: shell.start("repair", "--resume").wait() == 0)
    shell.until_ready(nodes)
    # The publisher could not learn of the resume, and a replacement undoes no resume that it missed.
    expected = {"plain": NEW_DATA, "resumed": OLD_DATA + b"+"}
    for name, data in expected.items():
        assert shell.run("get", name) == data
        shell.run("put", name, "-", "--critical", stdin=b"later")
    shell.power_off(nodes[:2])
    for name, data in expected.items():
        assert shell.run("get", name) == data + b"later"
