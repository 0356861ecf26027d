"""Measures a workload's links with bare TCP, to show that they carry what they are said to."""

import socket
import threading
import time

from lab.errors import LabError

from .fabric import Fabric


def transfer_s(fabric, pairs, size) -> float:
    """The time in which each (sender, receiver) moves `size` bytes, all at once, from cold.

    Each thread makes one blocking call, so that the kernel does the work and not the interpreter.
    """
    data, sink = bytes(size), bytearray(size)
    gate = threading.Barrier(2 * len(pairs) + 1)

    def send(connection):
        with connection:
            gate.wait()
            connection.sendall(data)

    def receive(connection):
        with connection:
            gate.wait()
            connection.recv_into(sink, size, socket.MSG_WAITALL)

    threads = []
    for sender, receiver in pairs:
        with fabric.inside(sender):
            listener = socket.create_server((fabric.ip(sender), 0))
        with listener, fabric.inside(receiver):
            ends = {receive: socket.create_connection(listener.getsockname())}
            ends[send], _ = listener.accept()
        threads += [
            threading.Thread(target=job, args=[end], daemon=True) for job, end in ends.items()
        ]
    for thread in threads:
        thread.start()
    start = time.monotonic()
    gate.wait()
    for thread in threads:
        thread.join()
    return time.monotonic() - start


def check_links(scenario):
    cluster, racks = scenario.workload.cluster, scenario.layout.racks
    if not cluster.link or len(racks) < 2:
        raise LabError("this workload has no links between racks to check")
    fabric = Fabric(scenario.layout, cluster)
    fabric.shape()
    host_rate = min(cluster.link, cluster.rack_uplink or cluster.link)
    rack_rate = min(cluster.link * len(racks[0]), cluster.rack_uplink or float("inf"))
    host, others = racks[0][0], [rack[0] for rack in racks[1:9]]
    into_host = [(other, host) for other in others]
    storm = [
        (racks[(r + step) % len(racks)][i], receiver)
        for r, rack in enumerate(racks)
        for i, receiver in enumerate(rack)
        for step in range(1, len(others) + 1)
    ]
    all_racks_rate = rack_rate * len(racks)
    trials = (
        ("one host to another", into_host[:1], host_rate, 2 * host_rate),
        (f"{len(others)} hosts into one", into_host, host_rate, 2 * host_rate),
        (f"one host out to {len(others)}", [(host, o) for o in others], host_rate, 2 * host_rate),
        ("into a rack", [(o, h) for o in others for h in racks[0]], rack_rate, 2 * rack_rate),
        (f"one 2 MiB block from {len(others)}", into_host, host_rate, 2 << 20),
        (f"every host from {len(others)}", storm, all_racks_rate, 2 * all_racks_rate),
    )
    for name, pairs, rate, size in trials:
        taken_s = transfer_s(fabric, pairs, int(size / len(pairs)))
        print(f"{name:28} {taken_s * 1e3:8.1f} ms  {taken_s * rate / size:.3f}x of wire time")
