"""Simulates a link that can fail, with TCP relays on loopback that stall or slow their traffic."""

import asyncio
import contextlib

CHUNK_BYTES = 16 << 10
CRAWL_BYTES_PER_S = 200_000
CRAWL_DELAY_S = 0.03


class Link:
    """While it is "cut" it delivers nothing, and while "one-way" no reply. As with TCP, whatever
    was held back arrives once it is "whole" again, unless it is reset. It can also "crawl"."""

    def __init__(self):
        self.state = "whole"
        self._servers: list[asyncio.Server] = []
        self._ends: set[asyncio.StreamWriter] = set()

    async def relay(self, address: str, to: str) -> str:
        """Gives the address on which it listens. Port 0 means any."""
        host, port = address.split(":")
        server = await asyncio.start_server(lambda *ends: self._serve(*ends, to), host, port)
        self._servers.append(server)
        return f"{host}:{server.sockets[0].getsockname()[1]}"

    def reset(self) -> None:
        for end in self._ends:
            end.transport.abort()

    def close(self) -> None:
        for server in self._servers:
            server.close()
        self.reset()

    async def _serve(self, requests, caller, to: str) -> None:
        ends = {caller}
        with contextlib.suppress(OSError, asyncio.CancelledError):
            replies, callee = await asyncio.open_connection(*to.split(":"))
            ends.add(callee)
            self._ends |= ends
            await asyncio.gather(
                self._carry(requests, callee, held_when=["cut"]),
                self._carry(replies, caller, held_when=["cut", "one-way"]),
            )
        self._ends -= ends
        for end in ends:
            end.close()

    async def _carry(self, source, sink, held_when: list[str]) -> None:
        with contextlib.suppress(OSError), contextlib.closing(sink):
            while chunk := await source.read(CHUNK_BYTES):
                while self.state in held_when:
                    await asyncio.sleep(0.05)
                if self.state == "crawl":
                    await asyncio.sleep(CRAWL_DELAY_S + len(chunk) / CRAWL_BYTES_PER_S)
                sink.write(chunk)
                await sink.drain()
