"""Bare TCP between hosts: what their network gives with no store in the way.

Each thread makes a few blocking calls, so that the kernel does the work and not the interpreter.
"""

import contextlib
import math
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from lab.scenario.layout import rng_for
from lab.scenario.plan import mean_block_bytes
from lab.scenario.units import MiB

PORT = 7401
SOURCES = 8  # As many as a block has data fragments.
_PIECE_BYTES = MiB
_REQUEST_BYTES = 8
_SILENCE_S = 3
_TCP_RTO_MIN_US = 45  # Since Linux 6.15.


@contextlib.contextmanager
def serving(ip):
    """Sends each caller as many bytes as it asks for, as often as it asks."""
    piece = memoryview(bytes(_PIECE_BYTES))

    def send(connection):
        with connection, contextlib.suppress(OSError):
            while size := int.from_bytes(connection.recv(_REQUEST_BYTES, socket.MSG_WAITALL)):
                for sent in range(0, size, _PIECE_BYTES):
                    connection.sendall(piece[: size - sent])

    def accept():
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=send, args=listener.accept()[:1], daemon=True).start()

    with _tuned(socket.create_server((ip, PORT), backlog=256)) as listener:
        threading.Thread(target=accept, daemon=True).start()
        try:
            yield
        finally:
            listener.shutdown(socket.SHUT_RDWR)


def pull(ips, sizes) -> list[float]:
    """Connects, and fetches each size in turn, in equal shares. Gives the seconds until each."""
    sink = bytearray(_PIECE_BYTES)
    began_s = time.monotonic()
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(len(ips)) as pool:
        connections = [stack.enter_context(_tuned(socket.socket())) for _ in ips]
        list(pool.map(lambda connection, ip: connection.connect((ip, PORT)), connections, ips))
        ends_s = []
        for size in sizes:
            share = math.ceil(size / len(ips))
            list(pool.map(_receive, connections, [share] * len(ips), [sink] * len(ips)))
            ends_s.append(time.monotonic() - began_s)
        return ends_s


def _tuned(connection):
    """As src/io/net/tcp.cc does, so that the store gets no credit for better options."""
    options = (
        (socket.TCP_NODELAY, 1),
        (socket.TCP_CONGESTION, b"cubic"),
        (_TCP_RTO_MIN_US, 20_000),
        (socket.TCP_USER_TIMEOUT, _SILENCE_S * 1000),
    )
    for option, value in options:
        with contextlib.suppress(OSError):
            connection.setsockopt(socket.IPPROTO_TCP, option, value)
    return connection


def _receive(connection, size, sink):
    if size:
        connection.sendall(size.to_bytes(_REQUEST_BYTES))
    while size:
        if not (received := connection.recv_into(sink, min(size, len(sink)), socket.MSG_WAITALL)):
            raise ConnectionResetError("the sender has gone")
        size -= received


def ring_sources(hosts, host, seed) -> list:
    """Those that follow `host` on a shuffled ring, so that every machine serves as many."""
    ring = rng_for(seed, "bare ring").sample(hosts, len(hosts))
    after = ring.index(host) + 1
    return (ring[after:] + ring[: after - 1])[:SOURCES]


def drawn_sources(hosts, host, seed, session) -> list:
    """At random, as the holders of a session are."""
    others = [other for other in hosts if other != host]
    return rng_for(seed, "bare", session).sample(others, min(SOURCES, len(others)))


def resume_sizes(plan, move, at_s) -> list[int]:
    """About how many critical bytes a resume will read, and how many others."""
    critical, block_bytes = plan.group.critical, mean_block_bytes(plan.group.block)
    replayed = [size for turn_s, _, size in plan.turns if turn_s <= at_s]
    grown = 0 if plan.group.trace else plan.paced_append_rate(at_s + 1) * at_s
    total = replayed[-1] if replayed else plan.preload_bytes + grown
    pinned = math.ceil(critical.share * plan.preload_bytes / block_bytes)
    critical_bytes = min(total, (pinned + critical.first + critical.last) * block_bytes)
    return [round(critical_bytes), round(total - critical_bytes) if move.read_all else 0]
