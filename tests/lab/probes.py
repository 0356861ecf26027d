"""Bare TCP between the hosts of a Fabric: timed transfers and round trips.

A thread moves a MiB or more with each blocking call, so that the kernel does the work and not the
interpreter.
"""

import contextlib
import math
import select
import socket
import threading
import time

from lab.scenario.units import MiB

_PIECE = memoryview(bytes(4 * MiB))
_SINK = bytearray(len(_PIECE))  # All threads write to it, and nobody reads it.


def connect(fabric, sender, receiver):
    """Gives the sender's end and the receiver's. They use CUBIC, as the system's connections do."""
    with fabric.inside(sender):
        listener = socket.create_server((fabric.ip(sender), 0))
    with listener, fabric.inside(receiver):
        inbound = socket.create_connection(listener.getsockname())
        outbound, _ = listener.accept()
    for end in (outbound, inbound):
        end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with contextlib.suppress(OSError):
            end.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
    return outbound, inbound


def transfer_s(fabric, pairs, size) -> float:
    """The time in which each (sender, receiver) moves `size` bytes, all at once, from cold."""
    gate = threading.Barrier(len(pairs) + 1)

    def pieces():
        gate.wait()
        return (_PIECE[: size - sent] for sent in range(0, size, len(_PIECE)))

    threads = _start_streams([connect(fabric, *pair) for pair in pairs], pieces)
    start_s = time.monotonic()
    gate.wait()
    for thread in threads:
        thread.join()
    return time.monotonic() - start_s


def round_trips_s(fabric, host, other, for_s=0.3, timeout_s=2) -> list[float]:
    """Passes one byte there and back, as often as fits in `for_s`, and at least once.

    A trip that times out is infinite, and the last.
    """
    near, far = connect(fabric, host, other)
    trips_s, until_s = [], time.monotonic() + for_s
    with near, far:
        while not trips_s or time.monotonic() < until_s:
            start_s = time.monotonic()
            for sender, receiver in ((near, far), (far, near)):
                sender.send(b"x")
                if not select.select([receiver], [], [], timeout_s)[0]:
                    return [*trips_s, math.inf]
                receiver.recv(1)
            trips_s.append(time.monotonic() - start_s)
            time.sleep(0.001)
    return trips_s


def _start_streams(connections, pieces):
    def send(connection):
        with connection:
            for piece in pieces():
                connection.sendall(piece)

    def receive(connection):
        with connection:
            while connection.recv_into(_SINK, 0, socket.MSG_WAITALL):
                pass

    threads = [
        threading.Thread(target=job, args=[end], daemon=True)
        for ends in connections
        for job, end in zip((send, receive), ends)
    ]
    for thread in threads:
        thread.start()
    return threads
