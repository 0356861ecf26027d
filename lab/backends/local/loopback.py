"""Provides the network of a workload without links: each host is an address on loopback."""

import contextlib
import socket

from lab.errors import LabError

_CLAIM_PORT = 7399


class Loopback:
    """Answers to the same calls as Fabric. A host without power is silent by being stopped."""

    def __init__(self):
        # Labs side by side each claim a range of their own, by holding a port in it.
        self._claim = socket.socket()
        for self._range in range(64, 255):
            with contextlib.suppress(OSError):
                self._claim.bind((f"127.{self._range}.0.1", _CLAIM_PORT))
                return
        raise LabError("no range of loopback addresses is free")

    def ip(self, host) -> str:
        return f"127.{self._range}.{host.index // 250 + 1}.{host.index % 250 + 1}"

    def namespace_path(self, host):
        return None

    def inside(self, host):
        return contextlib.nullcontext()

    def check(self) -> None:
        pass

    def close(self):
        pass

    def shape(self):
        pass

    def lift_shaping(self):
        pass

    def unplug(self, hosts):
        pass

    def reboot(self, host):
        pass
