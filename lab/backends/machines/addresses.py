"""Gives the addresses of hosts on real machines. Each machine is a rack, with a port for a node."""

import contextlib
import socket

from lab.errors import LabError

PORTS = range(7400, 7500)  # All that a run listens on.
NODE_PORTS = range(7430, PORTS.stop)


class Addresses:
    """Takes the place of the Fabric of a lab on one machine."""

    def __init__(self, names, nodes_per_rack):
        if nodes_per_rack > len(NODE_PORTS):
            raise LabError(f"a machine can run at most {len(NODE_PORTS)} nodes")
        self._nodes_per_rack = nodes_per_rack
        try:
            self._ips = [socket.gethostbyname(name) for name in names]
        except OSError as error:
            raise LabError(f"--machines should be names or IPv4 addresses: {error}") from None

    def ip(self, host) -> str:
        return self._ips[host.rack]

    def node_port(self, host) -> int:
        return NODE_PORTS[host.index % self._nodes_per_rack]

    def inside(self, host):
        return contextlib.nullcontext()
