"""LangGraph's own savers, with which ours is compared. Each context gives a maker of workers' savers."""

import asyncio
import os
import signal
import sqlite3
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path
from typing import Any

import psycopg
import pytest
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.checkpoint.postgres import PostgresSaver
from langgraph.checkpoint.sqlite import SqliteSaver

Maker = Callable[..., Any]


def with_async_calls(base: type) -> type:
    """So that blocking and async graphs can share a saver, as they can ours."""

    def in_a_thread(name: str) -> Any:
        async def call(self: Any, *arguments: Any, **options: Any) -> Any:
            return await asyncio.to_thread(getattr(self, name), *arguments, **options)

        return call

    async def aput_writes(self: Any, config: Any, writes: Any, task_id: str, task_path: str = ""):
        await asyncio.to_thread(self.put_writes, config, writes, task_id, task_path)

    async def alist(self: Any, *arguments: Any, **options: Any) -> Any:
        for it in await asyncio.to_thread(self.list, *arguments, **options):
            yield it

    def listed(self: Any, *arguments: Any, **options: Any) -> Any:
        """Theirs holds the connection until it has been read."""
        return iter([*base.list(self, *arguments, **options)])

    names = "get_tuple", "put", "delete_thread", "get_delta_channel_history"
    calls = {f"a{it}": in_a_thread(it) for it in names}
    calls |= {"aput_writes": aput_writes, "alist": alist, "list": listed}
    return type(base.__name__, (base,), calls)


@contextmanager
def postgres_server() -> Iterator[str]:
    """Gives its address. It listens only on a socket in its own folder."""
    programs = max(Path("/usr/lib/postgresql").glob("*/bin"), default=None)
    if not programs:
        end = pytest.fail if os.environ.get("CI") == "true" else pytest.skip
        end("needs PostgreSQL: run tools/setup --all")
    with tempfile.TemporaryDirectory(dir="/tmp") as folder:
        options: dict[str, Any] = {"cwd": folder, "stdout": subprocess.DEVNULL}
        if os.geteuid() == 0:  # It refuses to run as root.
            os.chown(folder, 65534, 65534)
            options |= {"user": 65534, "group": 65534, "extra_groups": []}
        create = [
            programs / "initdb",
            "-N",
            "-D",
            "data",
            "-U",
            "test",
            "-E",
            "UTF8",
            "-A",
            "trust",
        ]
        subprocess.run([*create, "--no-locale"], check=True, **options)
        serve = [programs / "postgres", "-D", "data", "-k", folder, "-h", ""]
        with subprocess.Popen(serve, **options) as server:
            try:
                while subprocess.run(
                    [programs / "pg_isready", "-q", "-h", folder, "-U", "test"]
                ).returncode:
                    assert server.poll() is None
                    time.sleep(0.02)
                yield f"host={folder} user=test dbname=postgres"
            finally:
                server.send_signal(signal.SIGQUIT)


@contextmanager
def postgres() -> Iterator[Maker]:
    with postgres_server() as address, ExitStack() as connections:

        def make(**options: Any) -> Any:
            connection = psycopg.connect(
                address, autocommit=True, prepare_threshold=0, row_factory=psycopg.rows.dict_row
            )
            connections.callback(connection.close)
            return with_async_calls(PostgresSaver)(connection, **options)

        make().setup()
        yield make


@contextmanager
def sqlite() -> Iterator[Maker]:
    with closing(sqlite3.connect(":memory:", check_same_thread=False)) as connection:
        saver = with_async_calls(SqliteSaver)(connection)
        yield lambda: saver


@contextmanager
def memory() -> Iterator[Maker]:
    saver = InMemorySaver()
    yield lambda: saver
