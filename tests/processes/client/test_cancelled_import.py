"""An unfinished import is freed, however it has ended, while its program goes on running."""

import asyncio
import io
import os
import time

import pytest
import rig
import shardkeep


@pytest.mark.parametrize("end", ["control-error", "timeout", "cancel"])
def test_an_unfinished_import_is_freed(end):
    class StallingFile(io.BytesIO):
        def read(self, size):
            if self.tell() > 0:
                time.sleep(3)
                raise OSError("the connection was lost")
            return super().read(size)

    async def main(site, exported):
        client = shardkeep.aio.connect(site.seeds)
        importing = client.import_session("copy", StallingFile(exported))
        if end == "cancel":
            task = asyncio.create_task(importing)
            await asyncio.sleep(2)
            task.cancel()
        else:
            try:
                await asyncio.wait_for(importing, 2 if end == "timeout" else None)
            except OSError:
                pass
        for _ in range(80):
            await asyncio.sleep(1)
            if not (used := (await client.usage("copy")).bytes):
                break
        return used

    with rig.Site(3, memory="256MiB") as site:
        session, file = site.connect().create("s"), io.BytesIO()
        session.extend(os.urandom(40 << 20))
        session.export(file)
        assert asyncio.run(main(site, file.getvalue())) == 0
