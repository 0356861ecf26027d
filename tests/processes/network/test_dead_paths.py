"""Of a network's parallel links, one drops everything. The ports decide which a connection takes."""

import signal
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest
import shardkeep
from rig import Site, until

BLOCK = bytes(range(256)) * 4096
SESSIONS = 24
CHAINS = (
    "add table ip paths; add chain ip paths out { type filter hook output priority 0; };"
    "add chain ip paths in { type filter hook input priority 0; };"
)
THE_NEXT = "limit rate 1/day burst 1 packets"
ALL_THAT_ARE_OPEN = "tcp flags & syn == 0"


def drop_connections(which, ports):
    """One that is open already counts as new with its next packet."""
    rules = "".join(
        f"add rule ip paths out meta skgid 0 tcp dport {port} ct state new {which} ct mark set 1;"
        for port in ports
    )
    subprocess.run(["nft", f"{CHAINS} add rule ip paths in ct mark 1 drop; {rules}"], check=True)


class Grouped(Site):
    """Only the test's own connections come from the group 0."""

    def _spawn(self, name, *command):
        super()._spawn(name, "setpriv", "--clear-groups", "--regid=5000", *command)

    def filled(self):
        with self.connect() as client:
            for n in range(SESSIONS):
                with client.create(f"s{n}") as session:
                    session.append(BLOCK)
        return shardkeep.connect(self.address(13), timeout=30)


def outcomes(client):
    def resume(n):
        try:
            with client.resume(f"s{n}") as session:
                return session.read(0) == BLOCK and "ok"
        except shardkeep.Error as error:
            return type(error).__name__

    with ThreadPoolExecutor(SESSIONS) as threads:
        return Counter(threads.map(resume, range(SESSIONS)))


@pytest.mark.parametrize("connections", ["new", "open"])
@pytest.mark.takes(15)
def test_blocks_of_healthy_nodes_are_read_although_some_connections_are_dead(connections):
    with Grouped() as site, site.filled() as client:
        if connections == "open":
            assert outcomes(client) == {"ok": SESSIONS}
        drop_connections(THE_NEXT, (site.port + 10 + i for i in range(3)))
        assert outcomes(client) == {"ok": SESSIONS}


@pytest.mark.takes(20)
def test_a_paused_node_keeps_its_connections_until_their_paths_die_too():
    """The caller has nothing more to send, and so learns of the path only by its keepalives."""
    with Grouped() as site, site.filled() as client, ThreadPoolExecutor(1) as thread:
        assert outcomes(client) == {"ok": SESSIONS}
        for i in range(3):
            site.processes[i].send_signal(signal.SIGSTOP)
        waiting = thread.submit(outcomes, client)
        time.sleep(4)  # Twice what a dead path takes.
        assert "net.dead_paths" not in client.counters()
        drop_connections(ALL_THAT_ARE_OPEN, (site.port + 10 + i for i in range(3)))
        until(lambda: client.counters().get("net.dead_paths"), 15)
        for i in range(3):
            site.processes[i].send_signal(signal.SIGCONT)
        waiting.result()
        until(lambda: outcomes(client) == {"ok": SESSIONS}, 60)
