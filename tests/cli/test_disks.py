"""Nodes with real disks (R16 to R18)."""

import os
import random
import shutil
import signal
import subprocess
import threading
from pathlib import Path

import pytest
import volatile_disk

SIZES = [100, 3_000, 20_000, 70_001, 600_000]


def up(shell, racks=4):
    return shell.up("--racks", racks, "--tolerance", 1, "--disk", "48MiB")


def disk_of(cluster, node):
    return Path(cluster["data"], node["name"], "disk")


def block(name, index):
    draw = random.Random(f"{name} {index}")
    return draw.randbytes(draw.choice(SIZES))


def fill(shell):
    contents = {f"s{size}": os.urandom(size) for size in SIZES}
    for name, content in contents.items():
        shell.run("put", name, "-", "--critical", stdin=content)
    return contents


def assert_all_are_there(shell, contents):
    for name, content in contents.items():
        assert shell.run("get", name) == content


class Writer(threading.Thread):
    """Appends until a write fails."""

    def __init__(self, shell, name):
        super().__init__(name=name, daemon=True)
        self.shell = shell
        self.acknowledged = 0
        self.put = None
        self.start()

    def run(self):
        command = [self.shell.program, "put", self.name, "-", "--critical"]
        while True:
            self.put = subprocess.Popen(command, stdin=subprocess.PIPE, env=self.shell.env)
            self.put.communicate(block(self.name, self.acknowledged))
            if self.put.returncode:
                return
            self.acknowledged += 1

    def end(self):
        while self.is_alive():
            self.put.kill()
            self.join(0.1)

    def possible_contents(self):
        blocks = [block(self.name, index) for index in range(self.acknowledged + 1)]
        return b"".join(blocks[:-1]), b"".join(blocks)


@pytest.mark.skipif(not volatile_disk.is_possible(), reason="needs root, FUSE and loop devices")
def test_a_power_cut_that_drops_unflushed_pages_loses_no_acknowledged_write(shell):
    cluster = up(shell)
    machines = cluster["etcd"] + cluster["nodes"]
    shell.stop_all(cluster["nodes"])
    shell.stop_all(cluster["etcd"])
    drives = [
        volatile_disk.VolatileDisk(shell.home / name, Path(cluster["data"], name), 400)
        for name in (machine["name"] for machine in machines)
    ]

    def switch_on():
        for drive in drives:
            drive.switch_on()
        shell.launch(machines)
        try:
            shell.until_ready(cluster["nodes"])
        finally:
            print([shell.fetch(node["http"], "/readyz") for node in cluster["nodes"]])

    def switch_off():
        for child in shell.children:
            child.kill()
            child.wait()
        for drive in drives:
            drive.unmount()

    try:
        switch_on()
        writers = [Writer(shell, f"w{number}") for number in range(4)]
        shell.until(lambda: all(writer.acknowledged >= 5 for writer in writers))
        for drive in drives:
            drive.cut_power()
        switch_off()
        for node in cluster["nodes"]:
            os.remove(node["arena"])
        for writer in writers:
            writer.end()

        switch_on()
        for writer in writers:
            assert shell.run("get", writer.name) in writer.possible_contents()
            shell.run("put", writer.name, "-", stdin=b"more")
        counters = [node["counters"] for node in shell.status()["nodes"]]
        assert not any({"disk.doubted", "store.corrupt_fragments"} & set(c) for c in counters)
    finally:
        switch_off()


def test_up_starts_a_cluster_from_its_disks_after_a_reboot(shell):
    cluster = up(shell)
    contents = fill(shell)
    shell.until(lambda: shell.status()["outlives_a_power_cut"])
    assert "disks   on 4 of 4 nodes" in shell.run("status").decode()
    shell.power_off(cluster["nodes"])
    shell.stop_all(cluster["etcd"], signal.SIGKILL)
    assert shell.up()["id"] == cluster["id"]
    assert_all_are_there(shell, contents)


def test_nodes_hold_ten_times_their_memory(shell):
    flags = ["--racks", 3, "--tolerance", 1, "--memory", "2MiB", "--disk", "48MiB"]
    shell.run("up", "--detach", *flags)
    content = os.urandom(24 << 20)
    shell.run("put", "large", "-", "--block-size", "256KiB", stdin=content)
    assert shell.run("get", "large") == content


def test_a_running_cluster_gains_disks_and_then_larger_ones(shell):
    cluster = shell.up_small()
    contents = fill(shell)
    for size in ("32MiB", "64MiB"):
        for node in cluster["nodes"]:
            shell.stop(node)
            shell.launch([node], "--disk", size)
            shell.until_ready([node])
    assert shell.status()["memory"]["free_bytes"] > 3 * (48 << 20)
    shell.power_off(cluster["nodes"])
    command = cluster["nodes"][0]["command"][1:]
    assert "cannot shrink" in shell.run(*command, "--disk", "32MiB", code=2)
    shell.launch(cluster["nodes"], "--disk", "64MiB")
    shell.until_ready(cluster["nodes"])
    assert_all_are_there(shell, contents)


def overwrite_with_noise(files):
    for file in files:
        with open(file, "r+b") as damaged:
            damaged.write(os.urandom(min(file.stat().st_size, 4 << 20)))


@pytest.mark.parametrize(
    "harm",
    [
        shutil.rmtree,
        lambda disk: os.remove(disk / "fragments"),
        lambda disk: overwrite_with_noise([disk / "fragments"]),
        lambda disk: overwrite_with_noise((disk / "fragments.index").iterdir()),
    ],
    ids=["blank", "without its file", "with a corrupt file", "with a corrupt index"],
)
def test_one_bad_disk_in_a_power_cut_costs_no_answer(shell, harm):
    cluster = up(shell)
    contents = fill(shell)
    shell.power_off(cluster["nodes"])
    harm(disk_of(cluster, cluster["nodes"][0]))
    shell.launch(cluster["nodes"][:1], "--replace")
    shell.launch(cluster["nodes"][1:])
    shell.until_ready(cluster["nodes"])
    assert_all_are_there(shell, contents)


def test_an_index_that_has_lost_commits_before_its_last_counts_as_blank(shell):
    cluster = up(shell, racks=3)
    node = cluster["nodes"][0]
    index = disk_of(cluster, node) / "fragments.index"
    first_log = min(index.glob("*.log"))
    content = b""
    while first_log.exists():  # RocksDB has yet to turn it into a table.
        content += (more := os.urandom(100_000))
        shell.run("put", "s", "-", "--critical", "--block-size", "100", stdin=more)
    shell.run("put", "s", "-", "--critical", stdin=b"last")
    shell.stop(node, signal.SIGKILL)
    manifest = max(index.glob("MANIFEST-*"))
    os.truncate(manifest, manifest.stat().st_size - 40)
    shell.start_nodes([node], "--replace")
    assert "commits are missing" in (shell.home / "others.log").read_text()
    assert shell.run("get", "s") == content + b"last"


def test_a_node_refuses_a_disk_that_is_not_its_own_or_does_not_fit(shell):
    cluster = up(shell, racks=3)
    one, other, _ = cluster["nodes"]
    shell.stop(one)
    theirs = ["--disk-dir", disk_of(cluster, other)]
    assert "another node has it" in shell.run(*one["command"][1:], *theirs, code=2)
    shell.stop(other)
    assert "belongs to another node" in shell.run(*one["command"][1:], *theirs, code=6)
    without_size = one["command"][1:-2]
    assert "needs a size" in shell.run(*without_size, *theirs, code=2)
    assert "at least 32MiB" in shell.run(*without_size, "--disk", "1MiB", code=2)
    assert "are free" in shell.run(*without_size, "--disk", "100PiB", code=2)
