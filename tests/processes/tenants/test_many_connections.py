"""What one tenant's connections together may cost a node. Without a bound, this takes 2 GiB."""

import contextlib
import re
import signal
import struct
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import shardkeep
from test_hostile_tenants import ByHand, MiB, SecureRig, field, fixed, parse, slot_refs

LARGE = field(21, field(1, b"mallory/s"), fixed(2, b"12345678"), field(15) * 500_000)


def prefix(header_bytes, payload_bytes):
    return b"SK\5\1" + struct.pack("<IIQ", header_bytes, payload_bytes, 1)


def is_served(caller):
    return not parse(caller.ask(field(2)))[1]  # A ping's status is OK.


def unanswered_requests(caller):
    for _ in range(12):
        caller.send(LARGE)
    caller.replies.read(1)


def unfinished_header(caller):
    caller.socket.sendall(prefix(4 * MiB, 0) + bytes(4 * MiB - 1))


def unfinished_payload(caller):
    caller.socket.sendall(prefix(len(LARGE), 16 * MiB) + LARGE + bytes(16 * MiB - 1))


def unfinished_piece(caller):
    put = field(7, field(1, caller.slot), field(10, 16 * MiB))
    caller.socket.sendall(prefix(len(put), 16 * MiB) + put + bytes(16 * MiB - 1))


@pytest.mark.parametrize(
    ("hoard", "connections"),
    [
        pytest.param(unanswered_requests, 1, id="control"),
        (unanswered_requests, 12),
        (unfinished_header, 250),
        (unfinished_payload, 40),
        (unfinished_piece, 150),
    ],
)
@pytest.mark.parametrize("quota", [(), ("--quota", "1MiB")], ids=["no_quota", "quota"])
@pytest.mark.takes(30)
def test_a_tenants_connections_together_take_a_bounded_heap(hoard, connections, quota):
    with SecureRig(26000, racks=3) as rig:
        status = Path(f"/proc/{rig.processes[0].pid}/status")
        token = rig.token("--tenant", "mallory", *quota)
        callers = [ByHand(rig, 0, token) for _ in range(connections)]
        rig.connect(token).create("own").close()
        slots = slot_refs(callers[0].open_extent("mallory/own"))
        for number, caller in enumerate(callers):
            caller.slot = slots[number % len(slots)]
        other = ByHand(rig, 0, rig.token("--tenant", "acme"))
        rig.processes["etcd"].send_signal(signal.SIGSTOP)  # So the requests stay unanswered.

        def peak_mib():
            return int(re.search(r"VmHWM:\s*(\d+)", status.read_text())[1]) / 1024

        def ask(caller):
            with contextlib.suppress(OSError):  # A node may well hang up.
                hoard(caller)

        before = peak_mib()
        list(ThreadPoolExecutor(12).map(ask, callers))
        assert peak_mib() - before < 512
        assert is_served(other)


def hoard_all_the_heap(rig, node, token):
    """Headers that never end, ever smaller, until not even a ping fits."""
    probe, hoard = ByHand(rig, node, token), []
    for size in [4 * MiB] * 64 + [128 << 10] * 40 + [40 << 10] * 100:
        hoard.append(ByHand(rig, node, token))
        hoard[-1].socket.sendall(prefix(size, 0))
        if not is_served(probe) and size < 128 << 10:
            return hoard
    pytest.fail("the tenant is still served")


@pytest.mark.takes(20)
def test_a_tenant_beyond_its_heap_is_told_so_without_a_timeout():
    with SecureRig(26000, racks=3) as rig:
        token = rig.token("--tenant", "mallory")
        client = rig.connect(token)
        owner = client.create("s")
        owner.append(b"first")
        reader = client.open("s")
        hoard = [caller for node in range(3) for caller in hoard_all_the_heap(rig, node, token)]
        for call in (
            lambda: reader.read(0),
            lambda: owner.append(b"second"),
            lambda: client.open("s"),
            lambda: client.create("t"),
            lambda: rig.connect(token).resume("s"),
        ):
            with pytest.raises(shardkeep.Unavailable, match="the nodes refuse this tenant"):
                call()
        for caller in hoard:
            caller.replies.close()
            caller.socket.close()
        for node in range(3):
            probe = ByHand(rig, node, token)
            while not is_served(probe):
                pass
        assert client.resume("s").read(0) == b"first"


class FewFiles(SecureRig):
    def _spawn(self, name, *command):
        super()._spawn(name, *(["prlimit", "--nofile=256"] if name == 0 else []), *command)


@pytest.mark.takes(20)
def test_a_tenant_that_closes_no_connection_keeps_no_other_out():
    with FewFiles(26000, racks=3) as rig:
        token = rig.token("--tenant", "mallory")
        hoard = []
        with contextlib.suppress(OSError):
            while len(hoard) < 200:
                hoard.append(ByHand(rig, 0, token))
        assert is_served(ByHand(rig, 0, rig.token("--tenant", "acme")))
