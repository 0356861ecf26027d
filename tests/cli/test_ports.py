import socket

import pytest
from ports import reserved_port


def test_a_reserved_port_goes_only_to_its_server():
    address = "127.0.0.1", reserved_port()
    with socket.socket() as probe, pytest.raises(OSError, match="in use"):
        probe.bind(address)  # As `up` looks for free ports.
    with pytest.raises(ConnectionRefusedError):
        socket.create_connection(address)
    for _ in range(2):
        with socket.create_server(address):
            socket.create_connection(address).close()
