"""Repair on real processes, as an operator sees it."""

import contextlib
import os
import re
import resource
import signal
import socket
import subprocess
from pathlib import Path

BLOCKS = 12


def put(shell, session, *flags):
    data = os.urandom(BLOCKS * 65536)
    shell.run("put", session, "-", "--block-size", "64KiB", *flags, stdin=data)
    return data


def holders(shell):
    """The nodes that are up and hold fragments, the fullest first."""
    nodes = [node for node in shell.status()["nodes"] if node["memory"]["fragments"]]
    return sorted(nodes, key=lambda node: -node["memory"]["fragments"])


def power_off(shell, nodes):
    names = {node["name"] for node in nodes}
    for process in shell.record()["nodes"]:
        if process["name"] in names:
            os.kill(process["pid"], signal.SIGKILL)
            Path(process["arena"]).unlink()


def counted(shell, counter):
    return sum(node["counters"].get(counter, 0) for node in shell.status()["nodes"])


def says(shell, *phrases):
    text = shell.run("status").decode()
    return all(phrase in text for phrase in phrases)


def is_whole(shell, margins, fragments):
    status = shell.status()
    repair = status["repair"]
    return (repair["idle"], repair["blocks_by_margin"], status["memory"]["fragments"]) == (
        True,
        margins,
        fragments,
    )


def test_three_waves_of_three_racks_out_of_thirty_lose_no_critical_block(shell):
    shell.up("--racks", "30")
    data = put(shell, "s", "--critical")
    for _ in range(3):
        shell.until(lambda: is_whole(shell, {"4": BLOCKS}, 12 * BLOCKS))
        power_off(shell, holders(shell)[:3])
    shell.until(lambda: is_whole(shell, {"4": BLOCKS}, 12 * BLOCKS))
    assert shell.run("get", "s") == data


def put_two_that_share_nodes(shell):
    """The data of "vital", and three nodes with a part of every block of "bulky" and some of it."""
    for _ in range(10):  # Writes pass over slow nodes, which can leave no such three.
        put(shell, "bulky")
        shell.until(lambda: is_whole(shell, {"2": BLOCKS}, 10 * BLOCKS))
        names = {node["name"] for node in holders(shell) if node["memory"]["fragments"] == BLOCKS}
        data = put(shell, "vital", "--critical")
        three = [node for node in holders(shell) if node["name"] in names][:3]
        if len(three) == 3 and three[0]["memory"]["fragments"] > BLOCKS:
            return data, three
        for session in ("bulky", "vital"):
            shell.run("rm", session)
        shell.until_holding(0)
    raise AssertionError("the two sessions never shared a node")


def test_status_shows_a_paused_repair_and_what_is_lost_and_repair_goes_on_with_the_rest(shell):
    shell.up()
    shell.run("repair", "--pause", "--cap", "100MB")
    data, doomed = put_two_that_share_nodes(shell)
    power_off(shell, doomed)
    shell.until(lambda: shell.status()["repair"]["lost_blocks"] == BLOCKS)
    shell.until(lambda: shell.status()["repair"]["degraded_blocks"] > 0)
    # A roll can give a session another steward, which says nothing of it until it has looked.
    shell.until(lambda: says(shell, "PAUSED", "capped at", f"bulky: {BLOCKS} blocks"))

    shell.run("repair", "--resume")
    shell.until(lambda: shell.status()["repair"]["blocks_by_margin"] == {"4": BLOCKS})
    assert [trouble["session"] for trouble in shell.status()["repair"]["troubles"]] == ["bulky"]
    assert shell.run("get", "vital") == data


def test_a_drain_empties_a_rack_without_decoding(shell):
    shell.up()
    data = put(shell, "s")
    shell.until(lambda: is_whole(shell, {"2": BLOCKS}, 10 * BLOCKS))
    rack = holders(shell)[0]["rack"]
    assert "no node or rack" in shell.run("drain", "nowhere", code=2)
    shell.run("drain", rack)
    shell.until(lambda: shell.status()["repair"]["drained"] == {rack: {"slots_left": 0}})
    assert f"{rack}: empty" in shell.run("status").decode()
    assert counted(shell, "repair.bytes_moved") > 0 == counted(shell, "repair.bytes_decoded")
    assert shell.run("get", "s") == data
    shell.run("undrain", rack)
    shell.until(lambda: shell.status()["repair"]["drained"] == {})


def test_undrain_says_what_is_still_drained(shell):
    shell.up("--racks", 3, "--nodes-per-rack", 2, "--tolerance", 1)
    node, rack = (shell.status()["nodes"][0][key] for key in ("name", "rack"))
    shell.run("drain", rack)
    assert rack in shell.run("undrain", node, code=2)
    shell.run("drain", node)
    assert node.encode() in shell.run("undrain", rack)
    assert shell.run("undrain", node) == b""


def test_drain_says_so_if_it_leaves_too_few_racks_to_end(shell):
    nodes = shell.up("--racks", 4, "--tolerance", 1)["nodes"]
    assert b"says when it is empty" in shell.run("drain", nodes[0]["name"])
    assert b"cannot end before you start new nodes" in shell.run("drain", nodes[1]["name"])


def of_process(node, file):
    return Path(f"/proc/{node['pid']}/{file}").read_text()


def test_a_node_does_not_stop_to_grow_its_table_of_descriptors(shell):
    """Every node would when repair opens its connections, and reads would wait for 30 ms."""
    node = shell.up_small()["nodes"][0]
    size = re.search(r"FDSize:.*\n", of_process(node, "status"))[0]
    host, port = node["command"][node["command"].index("--listen") + 1].split(":")
    with contextlib.ExitStack() as callers:
        for _ in range(300):
            callers.enter_context(socket.create_connection((host, port))).sendall(b"\0")
        shell.until(lambda: len(os.listdir(f"/proc/{node['pid']}/fd")) > 300)
        assert size in of_process(node, "status")


def test_a_client_does_not_stop_to_grow_its_table_of_descriptors(shell):
    """It would when a failure makes it dial, and its reads would wait for 30 ms."""
    shell.up_small()
    connections = min(resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 4, 4096)
    client = {"pid": shell.start("put", "s", "-", stdin=subprocess.PIPE).pid}
    shell.until(
        lambda: int(re.search(r"FDSize:(.*)", of_process(client, "status"))[1]) > connections
    )


def test_a_node_does_not_stop_to_clear_a_huge_page_for_a_block_that_it_rebuilds(shell):
    nodes = shell.up("--racks", "15")["nodes"]
    shell.run("put", "s", "-", "--block-size", "2MiB", "--critical", stdin=os.urandom(2 << 20))
    shell.until(lambda: is_whole(shell, {"4": 1}, 12))
    lost = {node["name"] for node in holders(shell)[:2]}
    shell.power_off([node for node in nodes if node["name"] in lost])
    shell.until(lambda: counted(shell, "repair.bytes_decoded") > 0)
    for node in nodes:
        if node["name"] not in lost:
            assert not re.search(r"VmFlags:.* hg\b", of_process(node, "smaps"))
