"""While etcd is slow, sessions can be resumed.

Every answer of etcd comes a second late. In the control nobody creates sessions meanwhile.
"""

import asyncio
import multiprocessing
import subprocess
import sys
import time
from pathlib import Path

import pytest
import shardkeep.aio
from rig import Site

CREATES = Path(__file__).parent / "steady_creates.py"
RESUMES = 40


async def relay(port, to_port, delay):
    async def copy(reader, writer, is_late):
        loop = asyncio.get_running_loop()
        while data := await reader.read(1 << 16):
            loop.call_later(delay.value, writer.write, data) if is_late else writer.write(data)
        writer.close()

    async def serve(reader, writer):
        from_etcd, to_etcd = await asyncio.open_connection("127.0.0.1", to_port)
        await asyncio.gather(
            copy(reader, to_etcd, False), copy(from_etcd, writer, True), return_exceptions=True
        )

    await (await asyncio.start_server(serve, "127.0.0.1", port)).serve_forever()


async def resume_all(seeds):
    async def resume(client, i):
        await asyncio.sleep(i / 10)
        began = time.monotonic()
        try:
            await client.resume(f"old/{i}")
        except shardkeep.Error as error:
            return time.monotonic() - began, repr(error)
        return time.monotonic() - began, None

    client = shardkeep.aio.connect(seeds)
    return await asyncio.gather(*(resume(client, i) for i in range(RESUMES)))


@pytest.mark.parametrize("case", ["control", "creates"])
@pytest.mark.known_bug("H3031", "assert not errors.*Unavailable")
@pytest.mark.takes(110)
def test_resumes_go_on_while_etcd_is_slow(case):
    site, delay, loads = (
        Site(racks=9, memory="256MiB"),
        multiprocessing.Value("d", 0, lock=False),
        [],
    )
    late = multiprocessing.get_context("fork").Process(
        target=lambda: asyncio.run(relay(site.port + 5, site.port, delay))
    )
    for i in site.racks:
        site.flags[i]["etcd"] = f"127.0.0.1:{site.port + 5}"
    late.start()
    try:
        with site:
            with site.connect() as client:
                for i in range(RESUMES):
                    client.create(f"old/{i}").append(b"state")
            delay.value = 1
            if case == "creates":
                loads = [
                    subprocess.Popen(
                        [sys.executable, CREATES, site.seeds, "500", "4"], stdout=subprocess.DEVNULL
                    )
                    for _ in range(2)
                ]
            time.sleep(60 if loads else 5)
            outcomes = asyncio.run(resume_all(site.seeds))
    finally:
        for process in [late, *loads]:
            process.kill()
    seconds = sorted(round(seconds, 2) for seconds, _ in outcomes)
    errors = [error for _, error in outcomes if error]
    print(
        f"median {seconds[RESUMES // 2]} s, slowest {seconds[-1]} s, {len(errors)} failed",
        set(errors),
    )
    assert not errors
