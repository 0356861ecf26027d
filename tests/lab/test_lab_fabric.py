"""What the network's faults do to packets. Each check runs in a child, which it takes elsewhere."""

import contextlib
import json
import os
import socket
import subprocess
import sys

import pytest
from fabrics import fabric_test
from probes import transfer_s

from lab.backends.cluster import NODE_PORT
from lab.backends.processes import run_tool

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")
in_a_fabric = fabric_test(racks=2, link="80Mbit", rack_uplink="120Mbit")


def arrivals(fabric, sender, receiver, datagrams=1):
    with fabric.inside(receiver):
        inbox = socket.socket(type=socket.SOCK_DGRAM)
    with inbox, fabric.inside(sender), socket.socket(type=socket.SOCK_DGRAM) as outbox:
        inbox.bind((fabric.ip(receiver), 0))
        inbox.settimeout(0.5)
        for _ in range(datagrams):
            outbox.sendto(b"x", inbox.getsockname())
        arrived = 0
        with contextlib.suppress(TimeoutError):
            while arrived < datagrams:
                arrived += len(inbox.recv(1))
        return arrived


@in_a_fabric
def test_links_and_uplinks_carry_no_more_than_their_rate_each_way(fabric, a, b, c, d):
    size = 2_000_000
    assert transfer_s(fabric, [(b, a), (c, a)], size) > 2 * size / 10e6
    assert transfer_s(fabric, [(a, b), (a, c)], size) > 2 * size / 10e6
    assert transfer_s(fabric, [(a, c), (b, d)], size) > 2 * size / 15e6
    fabric.slow_down(a, rate=1e6)
    assert transfer_s(fabric, [(b, a)], size // 10) > size / 10 / 1e6


def bucket_of(device):
    return json.loads(run_tool("tc", "-json", "-statistics", "qdisc", "show", "dev", device))[0]


@fabric_test(racks=2, link="25Gbit")
def test_a_fast_links_bucket_makes_up_for_a_timer_that_is_half_a_millisecond_late(fabric, a, *_):
    with fabric.inside(a):
        outgoing = bucket_of("eth0")
    for bucket in (outgoing, bucket_of(f"h{a.index}")):
        assert 0.0005 < (bucket["options"]["burst"] - 65536) / (25e9 / 8) < 0.0006


def link_bytes_of_a_call_to_itself(fabric, host, port, size):
    """Sends `size` bytes each way, and gives what the switch has sent to the host meanwhile."""
    before = bucket_of(f"h{host.index}")["bytes"]
    address = fabric.ip(host), port
    with fabric.inside(host), socket.create_server(address) as listener:
        near, far = socket.create_connection(address, timeout=60), listener.accept()[0]
    with near, far:
        for sender, receiver in [(near, far), (far, near)] * (size // 1000):
            sender.sendall(bytes(1000))
            assert len(receiver.recv(1000, socket.MSG_WAITALL)) == 1000
    return bucket_of(f"h{host.index}")["bytes"] - before


@in_a_fabric
def test_a_host_reaches_its_own_node_over_its_link_and_its_other_ports_directly(fabric, a, *_):
    size = 100_000
    assert link_bytes_of_a_call_to_itself(fabric, a, NODE_PORT + 10, size) < size / 10
    assert link_bytes_of_a_call_to_itself(fabric, a, NODE_PORT, size) > 2 * size
    fabric.reboot(a)
    assert link_bytes_of_a_call_to_itself(fabric, a, NODE_PORT, size) > 2 * size


@in_a_fabric
def test_a_cut_drops_only_what_it_names_until_it_heals(fabric, a, b, c, _):
    fabric.set_cuts([([a], [c])])
    assert [arrivals(fabric, *pair) for pair in ((a, c), (c, a), (a, b))] == [0, 1, 1]
    fabric.set_cuts([])
    assert arrivals(fabric, a, c) == 1


@in_a_fabric
def test_a_lossy_link_loses_packets_both_ways_until_it_is_restored(fabric, a, _, c, __):
    fabric.slow_down(a, loss=0.5)
    assert 20 < arrivals(fabric, a, c, 100) < 80 and 20 < arrivals(fabric, c, a, 100) < 80
    fabric.slow_down(a)
    assert arrivals(fabric, a, c, 100) == 100


@in_a_fabric
def test_a_host_without_power_says_nothing_and_has_forgotten_all_when_back(fabric, a, _, c, __):
    with fabric.inside(a):
        listener = socket.create_server((fabric.ip(a), 9))
    with fabric.inside(c):
        near = socket.create_connection((fabric.ip(a), 9), timeout=1)
    far, _ = listener.accept()
    fabric.unplug([a])
    far.close()
    listener.close()
    with fabric.inside(c), pytest.raises(TimeoutError):
        socket.create_connection((fabric.ip(a), 9), timeout=4)  # Longer than ARP would try.
    fabric.reboot(a)
    with pytest.raises(TimeoutError):
        near.recv(1)
    near.settimeout(30)
    with pytest.raises(ConnectionResetError):
        near.send(b"x")
        near.recv(1)


@in_a_fabric
def test_a_host_comes_back_while_others_keep_sending_to_it(fabric, a, *others):
    with fabric.inside(others[-1]):
        flood = "import socket\ns = socket.socket(type=socket.SOCK_DGRAM)\n"
        flood += f"while True: s.sendto(b'', ('{fabric.ip(a)}', 10))"
        sender = subprocess.Popen(["timeout", "60", sys.executable, "-c", flood])
    try:
        for _ in range(20):
            fabric.reboot(a)
    finally:
        sender.terminate()
        sender.wait()
