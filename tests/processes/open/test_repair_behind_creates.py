"""With a slow etcd, creating or deleting a session waits behind rolls and repair.

etcd runs for 2 ms of every 20. Three racks die. In the control nobody creates sessions meanwhile.
"""

import multiprocessing
import os
import re
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from rig import Site

CREATES = Path(__file__).parent / "steady_creates.py"
RACKS, SESSIONS, ROLLS, SECONDS = 24, 1200, 1000, 45


def slow_down(pid):
    while True:
        os.kill(pid, signal.SIGSTOP)
        time.sleep(0.018)
        os.kill(pid, signal.SIGCONT)
        time.sleep(0.002)


@pytest.mark.parametrize("case", ["control", "creates"])
@pytest.mark.known_bug("H3032", "assert rolls >= ROLLS")
@pytest.mark.takes(100)
def test_repair_goes_ahead_of_creates(case, tmp_path):
    with Site(racks=RACKS, memory="128MiB") as site, (tmp_path / "created").open("w") as created:
        with site.connect() as client, ThreadPoolExecutor(16) as pool:
            list(pool.map(lambda i: client.create(f"old/{i}").append(b"state"), range(SESSIONS)))
        others = [
            multiprocessing.get_context("fork").Process(
                target=slow_down, args=[site.processes["etcd"].pid]
            )
        ]
        others[0].start()
        try:
            if case == "creates":
                others.append(
                    subprocess.Popen(
                        [sys.executable, CREATES, site.seeds, "600", "48"], stdout=created
                    )
                )
                time.sleep(20)
            site.cut_power(*range(RACKS - 3, RACKS))
            began, rolls = time.monotonic(), 0
            while rolls < ROLLS and time.monotonic() - began < SECONDS:
                time.sleep(1)
                metrics = "".join(site.http(i, "/metrics") for i in range(RACKS - 3))
                rolls = sum(
                    map(
                        float,
                        re.findall(
                            r"^shardkeep_repair_rolls_total\S* (\S+)", metrics, re.MULTILINE
                        ),
                    )
                )
            took = time.monotonic() - began
        finally:
            for process in others:
                process.kill()
    creates = sum(float(line) > began for line in (tmp_path / "created").read_text().split())
    print(f"in {took:.0f} s, repair rolled {rolls:.0f} sessions, and {creates} were created")
    assert rolls >= ROLLS
