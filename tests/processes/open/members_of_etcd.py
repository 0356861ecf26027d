"""Sites whose etcd has three members."""

import asyncio
import contextlib
import subprocess
import tempfile
import threading
import time
from pathlib import Path

from rig import Site, until


class SiteWithMembers(Site):
    def __init__(self, racks, **options):
        super().__init__(racks, **options)
        self.members = range(3)
        self.etcd_address = ",".join(self.member(m) for m in self.members)

    def member(self, m):
        return f"127.0.0.1:{23000 + m}"

    def start_member(self, m, *flags):
        peers = ",".join(f"e{i}=http://127.0.0.1:{23100 + i}" for i in self.members)
        self._spawn(
            f"e{m}", "etcd", f"--name=e{m}", "--logger=zap",
            f"--data-dir={self.dir}/etcd{m}",
            f"--listen-client-urls=http://{self.member(m)}",
            f"--advertise-client-urls=http://{self.member(m)}",
            f"--listen-peer-urls=http://127.0.0.1:{23100 + m}",
            f"--initial-advertise-peer-urls=http://127.0.0.1:{23100 + m}",
            f"--initial-cluster={peers}", *flags,
        )  # fmt: skip

    def ask(self, verb, m=0, **fields):
        every, self.etcd_address = self.etcd_address, self.member(m)
        try:
            return self.etcd(verb, **fields)
        finally:
            self.etcd_address = every

    def ctl(self, *words, m=0):
        done = subprocess.run(
            ["etcdctl", "--endpoints", self.member(m), "--command-timeout=60s", *words],
            capture_output=True, text=True,
        )  # fmt: skip
        return done.stdout + done.stderr

    def __enter__(self):
        self.dir = Path(tempfile.mkdtemp(prefix="rig-", dir="/dev/shm"))
        for m in self.members:
            self.start_member(m)
        until(lambda: self.ask("kv/range", key=b"x"))
        self.start(*self.racks)
        time.sleep(1.5)
        return self


class SiteWithRelay(SiteWithMembers):
    """The members talk through a relay, which can delay all that one of them gets."""

    def __init__(self, racks, **options):
        super().__init__(racks, **options)
        self.delay, self.late, self.late_id = 0, None, b"none"
        threading.Thread(target=lambda: asyncio.run(self.relay()), daemon=True).start()

    def start_member(self, m, *flags):
        super().start_member(m, f"--listen-peer-urls=http://127.0.0.1:{23200 + m}", *flags)

    def let_a_follower_lag(self, seconds):
        """Slowly, so that it misses no heartbeat and calls no election."""
        states = [self.ask("maintenance/status", m, x=0) for m in self.members]
        self.late = next(m for m, s in enumerate(states) if s["header"]["member_id"] != s["leader"])
        self.late_id = b"X-Server-From: %x" % int(states[self.late]["header"]["member_id"])
        while self.delay < seconds:
            self.delay += 0.1
            time.sleep(0.2)

    def revisions(self):
        replies = [self.ask("kv/range", m, key=b"x", serializable=True) for m in self.members]
        return [int(reply["header"]["revision"]) for reply in replies]

    async def relay(self):
        async def pump(first, reader, writer, is_late):
            queue = asyncio.Queue()

            async def deliver():
                while (item := await queue.get())[1]:
                    await asyncio.sleep(item[0] - time.monotonic())
                    writer.write(item[1])
                writer.close()

            delivering, data = asyncio.create_task(deliver()), first
            with contextlib.suppress(OSError):
                while data := data or await reader.read(1 << 16):
                    queue.put_nowait((time.monotonic() + self.delay * is_late(), data))
                    data = b""
            queue.put_nowait((0, b""))
            await delivering

        async def serve(m, reader, writer):
            with contextlib.suppress(OSError), contextlib.closing(writer):
                head = await reader.read(1 << 16)
                back, forth = await asyncio.open_connection("127.0.0.1", 23200 + m)
                await asyncio.gather(
                    pump(head, reader, forth, lambda: m == self.late),
                    pump(b"", back, writer, lambda: self.late_id in head),
                )

        for m in self.members:
            await asyncio.start_server(lambda r, w, m=m: serve(m, r, w), "127.0.0.1", 23100 + m)
        await asyncio.Event().wait()
