"""Queues, priorities, delays and busy cores are what a workload says.

A busy machine can only make a packet later, so these go by order, by counts and by least times.
"""

import contextlib
import os
import socket
import subprocess
import time
from pathlib import Path

import pytest
from drafts import BUILD, event
from fabrics import fabric_test
from probes import connect, round_trips_s, transfer_s

from lab.backends.local.helper import Helper

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")

LE, CS1, CS2, AF21, CS3, CS4, EF = 1, 8, 16, 18, 24, 32, 46
FRAME_BYTES = 1514
DELAY = event(1, "delay", round_trip="1ms")
_SO_SNDBUFFORCE, _SO_RCVBUFFORCE = 32, 33


class Datagrams:
    """Numbered datagrams from one host to another. Each fills a frame."""

    def __init__(self, fabric, sender, receiver):
        with fabric.inside(receiver):
            self._inbox = socket.socket(type=socket.SOCK_DGRAM)
        with fabric.inside(sender):
            self._outbox = socket.socket(type=socket.SOCK_DGRAM)
        self._inbox.setsockopt(socket.SOL_SOCKET, _SO_RCVBUFFORCE, 64 << 20)
        self._outbox.setsockopt(socket.SOL_SOCKET, _SO_SNDBUFFORCE, 64 << 20)
        self._inbox.bind((fabric.ip(receiver), 0))
        self._inbox.settimeout(2)
        self.address = self._inbox.getsockname()

    def send(self, numbers, dscp=0):
        self._outbox.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, dscp << 2)
        for number in numbers:
            self._outbox.sendto(number.to_bytes(FRAME_BYTES - 42), self.address)

    def arrivals(self, most=None) -> list[int]:
        numbers = []
        with contextlib.suppress(TimeoutError):
            while len(numbers) != most:
                numbers.append(int.from_bytes(self._inbox.recv(FRAME_BYTES)))
        return numbers


def assert_the_queue_holds(datagrams, rate, frames, dscp=0):
    """Of a flood, there arrive the queue's frames, a burst of two, and what left meanwhile."""
    start_s = time.monotonic()
    datagrams.send(range(10 * frames), dscp)
    drained = (time.monotonic() - start_s) * rate / FRAME_BYTES
    assert frames <= len(datagrams.arrivals()) <= frames + 3 + drained


def order_of_marks(fabric, sender, receiver, marks):
    """Sends one datagram of each mark behind a second's worth of the most urgent ones."""
    datagrams, backlog = Datagrams(fabric, sender, receiver), [EF] * 80
    for dscp in backlog + marks:
        datagrams.send([dscp], dscp)
    return [dscp for dscp in datagrams.arrivals(len(backlog + marks)) if dscp != EF]


@needs_root
@fabric_test(racks=2, link="1Mbit", queue="250ms")
def test_a_queue_holds_its_time_at_the_links_rate_even_when_slowed(fabric, a, _, c, __):
    assert_the_queue_holds(Datagrams(fabric, a, c), 125e3, 20)
    fabric.slow_down(c, rate=62.5e3)
    assert_the_queue_holds(Datagrams(fabric, c, a), 62.5e3, 10)


@needs_root
@fabric_test(racks=2, link="400Mbit", queue="500us")
def test_offloaded_packets_pass_a_queue_that_is_smaller_than_they_are(fabric, a, _, c, __):
    datagrams = Datagrams(fabric, a, c)
    with fabric.inside(a), socket.socket(type=socket.SOCK_DGRAM) as outbox:
        outbox.setsockopt(socket.SOL_UDP, 103, 1000)  # UDP_SEGMENT.
        outbox.sendto(bytes(60_000), datagrams.address)
    assert datagrams.arrivals(20) == [0] * 20


@needs_root
@fabric_test(racks=2, link="1Mbit", queue="2s")
def test_without_priorities_marks_change_nothing(fabric, a, _, c, __):
    assert order_of_marks(fabric, a, c, [CS1, 0, CS2, CS4]) == [CS1, 0, CS2, CS4]


def assert_strict_priority(fabric, sender, receiver):
    sent = [CS1, LE, 0, CS2, AF21, CS3, CS4]
    assert order_of_marks(fabric, sender, receiver, sent) == [CS4, CS2, AF21, CS3, 0, CS1, LE]


@needs_root
@fabric_test(racks=2, link="1Gbit", queue="2s", priorities=True)
def test_priorities_hold_both_ways_on_a_slowed_link_and_after_a_reboot(fabric, a, _, c, __):
    fabric.reboot(a)
    fabric.slow_down(a, rate=125e3)
    assert_strict_priority(fabric, a, c)
    assert_strict_priority(fabric, c, a)


@needs_root
@fabric_test(DELAY, racks=2, rack_uplink="1Mbit", queue="2s", priorities=True)
def test_priorities_hold_on_an_uplink_with_a_delay(fabric, a, _, c, __):
    fabric.set_delay(0.01)
    assert_strict_priority(fabric, a, c)


@needs_root
@fabric_test(racks=2, link="1Mbit", queue="250ms", priorities=True)
def test_each_priority_has_a_whole_queue_of_its_own(fabric, a, _, c, __):
    datagrams = Datagrams(fabric, a, c)
    assert_the_queue_holds(datagrams, 125e3, 20, CS1)
    datagrams.send([0] * 200)
    datagrams.send([CS1] * 20, CS1)
    assert datagrams.arrivals().count(CS1) == 20


def least_round_trip_s(fabric, host, other):
    return min(round_trips_s(fabric, host, other, for_s=1, timeout_s=60))


@needs_root
@fabric_test(DELAY, racks=3, racks_per_zone=2, zone_round_trip="200ms")
def test_a_delay_lies_between_racks_and_adds_to_that_between_zones(fabric, a, b, c, _, e, __):
    def in_tenths(other):
        return int(least_round_trip_s(fabric, a, other) * 10)

    assert [in_tenths(other) for other in (b, c, e)] == [0, 0, 2]
    fabric.set_delay(0.1)
    fabric.reboot(a)
    assert [in_tenths(other) for other in (b, c, e)] == [0, 1, 3]
    fabric.set_delay(0)
    assert [in_tenths(other) for other in (c, e)] == [0, 2]


@needs_root
@fabric_test(DELAY, racks=2)
def test_a_delay_neither_loses_nor_reorders_as_it_begins_and_ends(fabric, a, _, c, __):
    datagrams = Datagrams(fabric, a, c)
    for turn, round_trip_s in enumerate((0, 1, 0.2, 0)):
        fabric.set_delay(round_trip_s)
        datagrams.send(range(turn * 2000, (turn + 1) * 2000))
    assert datagrams.arrivals(8000) == list(range(8000))


@needs_root
@fabric_test(DELAY, racks=2, link="400Mbit")
def test_a_delayed_stream_arrives_intact_and_no_faster_than_its_link(fabric, a, _, c, __):
    fabric.set_delay(0.01)
    assert transfer_s(fabric, [(a, c)], 20_000_000) > 0.4
    outbound, inbound = connect(fabric, a, c)
    for _ in range(50):
        outbound.sendall(sent := os.urandom(100_000))
        assert inbound.recv(len(sent), socket.MSG_WAITALL) == sent


@needs_root
@fabric_test(DELAY, racks=2)
def test_cuts_and_losses_still_apply_under_a_delay(fabric, a, b, c, _):
    fabric.set_delay(0.01)
    fabric.set_cuts([([a], [c])])
    fabric.slow_down(b, loss=0.5)
    cut, lossy = Datagrams(fabric, a, c), Datagrams(fabric, c, b)
    cut.send(range(10))
    lossy.send(range(100))
    assert cut.arrivals() == [] and 20 < len(lossy.arrivals()) < 80


def test_busy_threads_are_pinned_to_each_core_at_normal_priority():
    spinner = Helper(BUILD / "shardkeep-spin", 2)
    threads = [int(task.name) for task in Path(f"/proc/{spinner.pid}/task").iterdir()]
    threads.remove(spinner.pid)
    cores = sorted(core for thread in threads for core in os.sched_getaffinity(thread))
    priorities = {os.getpriority(os.PRIO_PROCESS, thread) for thread in threads}
    spinner.stop()
    assert cores == sorted(2 * list(os.sched_getaffinity(0)))
    assert priorities == {os.getpriority(os.PRIO_PROCESS, 0)}


@pytest.mark.parametrize("command", [["shardkeep-spin", "1"], ["shardkeep-delay"]])
def test_the_helpers_end_with_their_input(command):
    subprocess.run([BUILD / command[0], *command[1:]], input="", timeout=60, check=True, text=True)
