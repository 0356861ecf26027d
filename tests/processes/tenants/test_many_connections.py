"""What one tenant's connections together may cost a node. This takes up to 2 GiB."""

import contextlib
import re
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from test_hostile_tenants import ByHand, SecureRig, field, fixed


@pytest.mark.parametrize("connections", [pytest.param(1, id="control"), 12])
@pytest.mark.known_bug("S604", "assert peak_mib")
@pytest.mark.takes(30)
def test_a_tenants_connections_together_take_a_bounded_heap(connections):
    with SecureRig(26000, racks=3) as rig:
        status = Path(f"/proc/{rig.processes[0].pid}/status")
        token = rig.token("--tenant", "mallory", "--quota", "1MiB")
        callers = [ByHand(rig, 0, token) for _ in range(connections)]
        rig.processes["etcd"].send_signal(signal.SIGSTOP)  # So the requests stay unanswered.
        asked = field(1, b"mallory/s") + fixed(2, b"12345678")
        large = field(21, asked, field(15) * 500_000)

        def peak_mib():
            return int(re.search(r"VmHWM:\s*(\d+)", status.read_text())[1]) / 1024

        def ask(caller):
            with contextlib.suppress(OSError):  # A node may well hang up.
                for _ in range(12):
                    caller.send(large)
                caller.replies.read(1)

        before = peak_mib()
        list(ThreadPoolExecutor(connections).map(ask, callers))
        assert peak_mib() - before < 512
