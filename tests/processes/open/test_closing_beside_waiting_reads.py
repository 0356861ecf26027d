"""Reads that wait in the backlog hold no buffer.

Python's `read` has one from its start, and the library zeroes it when the read fails. So closing a
client touches the memory of all its waiting reads at once.
"""

import os
import subprocess
import sys

import pytest
import rig

SERVICE = """
import asyncio, os, resource, shardkeep, signal, sys
async def main():
    client = shardkeep.aio.connect(sys.argv[1])
    session = await client.open("s")
    await session.list()
    for node in sys.argv[3:]:
        os.kill(int(node), signal.SIGSTOP)
    calls = [asyncio.create_task(getattr(session, sys.argv[2])(0)) for _ in range(1000)]
    await asyncio.sleep(1)
    client.close()
    await asyncio.gather(*calls, return_exceptions=True)
asyncio.run(main())
print(resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10)
"""


@pytest.mark.parametrize("call", [pytest.param("view", id="control"), "read"])
@pytest.mark.known_bug("H3041", "assert peak_mib < 512")
def test_a_service_that_has_read_nothing_shuts_down_within_512_mib(call):
    with rig.Site(3) as site:
        site.connect().create("s").append(os.urandom(2 << 20))
        nodes = [str(site.processes[i].pid) for i in site.racks]
        command = [sys.executable, "-c", SERVICE, site.seeds, call, *nodes]
        peak_mib = int(subprocess.check_output(command, timeout=60))
    print(peak_mib, "MiB")
    assert peak_mib < 512
