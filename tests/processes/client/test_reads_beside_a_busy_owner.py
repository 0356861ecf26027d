"""Reads of a block that is overwritten more often than a reader can fetch it, and of a whole
session beside an owner that overwrites it."""

import subprocess
import sys
import threading
from contextlib import contextmanager

import pytest
from rig import PORT, PROGRAM, Site, until

BLOCK = 16 << 20
OWNER = f"""
import sys, time, shardkeep
session = shardkeep.connect(sys.argv[1]).resume("hot")
while True:
    session.write(int(sys.argv[2]), bytes({BLOCK}))
    print(flush=True)
    time.sleep(0.1)
"""


def limit_what_nodes_send(rate, nodes):
    """In the test's own network namespace. What clients send is not limited."""
    rules = [
        "qdisc add dev lo root handle 1: htb",
        f"class add dev lo parent 1: classid 1:1 htb rate {rate} burst 128k quantum 65536",
        *(
            f"filter add dev lo parent 1: protocol ip u32 match ip sport {PORT + 10 + i} 0xffff "
            f"match u16 {bit} {bit} at 2 flowid 1:1"  # Large packets, so not the owner's replies.
            for i in nodes
            for bit in ("0x0800", "0x1000", "0x2000", "0x4000", "0x8000")
        ),
    ]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(rules), text=True, check=True)


@pytest.mark.parametrize("overwritten", [0, 1], ids=["same block", "control other block"])
def test_a_block_that_is_often_overwritten_can_be_read(overwritten):
    """The reader has 500 Mbit/s, and the owner writes 16 MiB eight times a second."""
    with Site(racks=14, memory="96MiB") as site:
        limit_what_nodes_send("500mbit", site.racks)
        client = site.connect(30)
        with client.create("hot") as session:
            session.append_batch([bytes(BLOCK)] * 2)
        command = [sys.executable, "-c", OWNER, site.seeds, str(overwritten)]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as owner:
            try:
                assert owner.stdout.readline()
                reader = client.open("hot")
                for _ in range(3):
                    assert reader.read(0) == bytes(BLOCK)
                assert owner.poll() is None
            finally:
                owner.kill()


BLOCKS, BLOCK_BYTES = 96, 1 << 20  # More than a stream reads ahead.


@contextmanager
def busy_owner(session):
    """Write number n fills a block with n. It takes the blocks in turn, against the readers' order."""
    writes, stop = [0], threading.Event()

    def write():
        while not stop.is_set():
            session.write(-writes[0] % BLOCKS, writes[0].to_bytes(8) * (BLOCK_BYTES // 8))
            writes[0] += 1

    session.append_batch([bytes(BLOCK_BYTES)] * BLOCKS)
    thread = threading.Thread(target=write)
    thread.start()
    try:
        until(lambda: writes[0] > BLOCKS)
        yield lambda: writes[0]
        assert thread.is_alive()
    finally:
        stop.set()
        thread.join()


def assert_one_version(data, acknowledged):
    numbers = [int.from_bytes(data[at : at + 8]) for at in range(0, len(data), BLOCK_BYTES)]
    assert sorted(numbers) == list(range(max(numbers) - BLOCKS + 1, max(numbers) + 1))
    assert max(numbers) >= acknowledged - 1
    assert data == b"".join(number.to_bytes(8) * (BLOCK_BYTES // 8) for number in numbers)


@pytest.mark.parametrize("how", ["get", "slow pipe", "restore", "owner's restore", "blocks"])
def test_a_whole_read_beside_a_busy_owner_gives_one_version(how):
    with Site(racks=14, memory="64MiB") as site:
        limit_what_nodes_send("1gbit", site.racks)  # Many writes then fall within each read.
        owner, reader = site.connect(60).create("s"), site.connect(60)
        get = [PROGRAM, "get", "s", "--seeds", site.seeds]

        def through_a_slow_pipe():
            with subprocess.Popen(get, stdout=subprocess.PIPE) as process:
                start, then = process.stdout.read(1), writes()
                until(lambda: writes() > then + 2 * BLOCKS)
                rest = process.stdout.read()
            assert process.returncode == 0
            return start + rest

        def restored(session):
            session.restore(buffer := bytearray(BLOCKS * BLOCK_BYTES))
            return buffer

        read = {
            "get": lambda: subprocess.check_output(get),
            "slow pipe": through_a_slow_pipe,
            "restore": lambda: restored(reader.open("s")),
            "owner's restore": lambda: restored(owner),
            "blocks": lambda: b"".join(block for _, block in reader.open("s").blocks()),
        }[how]
        with busy_owner(owner) as writes:
            for _ in range(5):
                acknowledged = writes()
                assert_one_version(read(), acknowledged)
