"""Release 0.2.0 stored blocks that were demoted inside their window as bulk. They need parity."""

import subprocess

import pytest
from releases import NEW, PYTHON, V0_2, install, program_of

FILL = """
import contextlib, shardkeep, time
client = shardkeep.connect(timeout=60)
with contextlib.suppress(shardkeep.Error):
    for number in range(20):
        session = client.create(f"s{number}", critical_first=10, critical_last=10)
        for index in range(20):
            session.append(bytes(100_000))
            session.demote(index)
    filler = client.create("filler")
    for _ in range(3):
        time.sleep(8)  # Repair frees their parity.
        with contextlib.suppress(shardkeep.Full):
            while True:
                filler.append(bytes(50_000))
"""


@pytest.mark.known_bug("H847", "assert is_ready")
def test_a_full_cluster_gets_ready_after_the_upgrade(shell):
    shell.program = program_of(V0_2)
    nodes = shell.up("--racks", 9)["nodes"]
    env = shell.env | {"PYTHONPATH": str(V0_2)}
    subprocess.run([PYTHON, "-c", FILL], env=env, check=True)
    shell.stop_all(nodes)
    install(shell, NEW, nodes)
    shell.launch(nodes)

    def is_ready():
        return shell.fetch(nodes[0]["http"], "/readyz")[0] == 200

    shell.until(lambda: is_ready() or "too full" in str(shell.fetch(nodes[0]["http"], "/readyz")))
    assert is_ready()
