"""Creates and deletes sessions until it is killed: steady_creates.py SEEDS RATE CLIENTS"""

import asyncio
import contextlib
import itertools
import os
import sys
import time

import shardkeep.aio


async def create(client, name):
    with contextlib.suppress(shardkeep.Error):  # A slow etcd may make it time out.
        await client.create(name)
        print(time.monotonic(), flush=True)
        await client.delete(name)


async def run(seeds, rate, clients):
    clients = [shardkeep.aio.connect(seeds) for _ in range(int(clients))]
    tasks, began = set(), time.monotonic()
    for i in itertools.count():
        if (early := began + i / float(rate) - time.monotonic()) > 0:
            await asyncio.sleep(early)
        tasks.add(
            task := asyncio.create_task(create(clients[i % len(clients)], f"new/{os.getpid()}/{i}"))
        )
        task.add_done_callback(tasks.discard)


asyncio.run(run(*sys.argv[1:]))
