"""Ports for the servers that a test starts later."""

import socket

_held: list[socket.socket] = []


def reserved_port() -> int:
    """A port that neither the kernel nor `shardkeep up` gives out until this process ends.

    It refuses connections until a server binds it with SO_REUSEADDR, as servers do.
    """
    holder = socket.socket()
    _held.append(holder)
    holder.bind(("", 0))
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    return int(holder.getsockname()[1])
