"""Another program listens at a dead node's address, and greets whoever connects."""

import contextlib
import re
import socketserver
import threading
import time

import pytest
import shardkeep
from rig import Site, holders

GREETINGS = {"short": b"hi\r\n", "control_of_ssh": b"SSH-2.0-OpenSSH_9.2p1\r\n"}


@contextlib.contextmanager
def stranger(address, greeting):
    class Greeter(socketserver.BaseRequestHandler):
        def handle(self):
            with contextlib.suppress(OSError):
                self.request.sendall(greeting)
            time.sleep(1)

    class Server(socketserver.ThreadingTCPServer):
        allow_reuse_address = daemon_threads = True

    host, port = address.rsplit(":", 1)
    with Server((host, int(port)), Greeter) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield
        finally:
            server.shutdown()


def has_a_fragment(site, node):
    return not re.search(
        r"^shardkeep_fragments(\{.*\})? 0$", site.http(node, "/metrics"), re.MULTILINE
    )


@pytest.mark.parametrize("greeting", GREETINGS)
@pytest.mark.takes(70)
def test_a_stranger_does_not_keep_a_read_from_its_verdict(greeting):
    with Site() as site:
        session = site.connect(60).create("s", critical_last=0)
        session.append(bytes(1 << 16))
        assert session.read(0) == bytes(1 << 16)
        # A write goes around a slow holder, so the block need not be on the first ten slots.
        victims = [node for node in holders(site, "s") if has_a_fragment(site, node)][:-7]
        assert len(victims) >= 3
        site.kill(*victims)
        with (
            stranger(site.address(victims[0]), GREETINGS[greeting]),
            pytest.raises(shardkeep.LostForNow),
        ):
            session.read(0)
