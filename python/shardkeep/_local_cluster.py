"""A throw-away cluster on this machine."""

from __future__ import annotations

import json
import os
import subprocess
import tempfile
import weakref
from collections.abc import Iterable
from pathlib import Path
from typing import Any, Self

from . import _arguments as check
from ._blocking import Client, connect
from ._errors import Invalid, NoDescriptor, Unavailable, needing_descriptors

PROGRAM = Path(__file__).parent / "bin" / "shardkeep"

# Ends the cluster when its standard input closes, which happens even if Python is killed.
_KEEPER = 'read -r line; "$0" down --dir "$1" && rm -rf "$1"'

_FEWEST_RACKS = {1: 3, 2: 5, 3: 9}  # By tolerance.


class LocalCluster:
    """etcd and real nodes, as processes on loopback, for notebooks and tests.

        with shardkeep.LocalCluster() as cluster:
            client = cluster.connect()

    It is ready when the constructor returns. It is deleted, with its data, at `close`, at the end
    of `with`, or when this process ends. `memory` is each node's, and so is `disk`, without which
    the nodes keep everything in memory. It needs `etcd` on the PATH. Its tolerance is 3 with nine
    racks or more, 2 with five, and 1 with three.
    """

    def __init__(
        self,
        racks: int = 20,
        nodes_per_rack: int = 1,
        memory: str | int = "64MiB",
        disk: str | int | None = None,
    ):
        flags = [f"--racks={racks}", f"--nodes-per-rack={nodes_per_rack}", f"--memory={memory}"]
        tolerance = max(
            (t for t, fewest in _FEWEST_RACKS.items() if int(racks) >= fewest), default=1
        )
        flags.append(f"--tolerance={tolerance}")
        if disk is not None:
            flags.append(f"--disk={disk}")
        try:
            self.directory = Path(tempfile.mkdtemp(prefix="shardkeep-"))
        except OSError as error:  # Without a descriptor, Python finds no folder usable.
            raise NoDescriptor(*error.args) from None
        keeper = _start_keeper(self.directory)
        self._stop = weakref.finalize(self, _stop, keeper, os.getpid())
        try:
            record = _start(self.directory, flags)
        except BaseException:
            self.close()
            raise
        #: What to give to `connect`, here or in another process.
        self.seeds: str = record["seeds"]
        #: Each has a "name", a "rack", an "address" and a "pid".
        self.nodes: list[dict[str, Any]] = record["nodes"]
        #: The names of the racks that have not been killed.
        self.racks: list[str] = sorted({node["rack"] for node in self.nodes})

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def connect(self, **options: Any) -> Client:
        """A client of this cluster. The options are those of `shardkeep.connect`.

        It ignores the variables that describe another cluster, such as SHARDKEEP_TLS.
        """
        return connect(self.seeds, **{"tls": "off", "cluster": "shardkeep", **options})

    def kill_racks(self, racks: Iterable[str]) -> None:
        """Kills the nodes of these racks at once, for good."""
        doomed = set(check.several(racks, "racks"))
        if unknown := doomed - set(self.racks):
            raise Invalid(f"{sorted(unknown)} are not among the running racks, {self.racks}")
        if doomed:
            command = [str(PROGRAM), "kill", f"--dir={self.directory}", *doomed]
            with needing_descriptors():
                subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
        self.racks = [rack for rack in self.racks if rack not in doomed]

    def close(self) -> None:
        """Stops the cluster and deletes its data."""
        self._stop()


@needing_descriptors()
def _start_keeper(directory: Path) -> subprocess.Popen[bytes]:
    try:
        return subprocess.Popen(
            ["/bin/sh", "-c", _KEEPER, PROGRAM, directory],
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            start_new_session=True,
        )
    except OSError:
        directory.rmdir()
        raise


@needing_descriptors()
def _start(directory: Path, flags: list[str]) -> Any:
    command = [str(PROGRAM), "up", "--detach", f"--dir={directory}", *flags]
    with subprocess.Popen(
        command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
    ) as up:
        try:
            _, complaint = up.communicate()
        finally:
            up.terminate()  # If we were interrupted, it clears up after itself.
            up.wait()
    if up.returncode != 0:
        raise Unavailable(f"the local cluster did not start: {complaint.strip()}")
    return json.loads((directory / "cluster.json").read_text())


def _stop(keeper: subprocess.Popen[bytes], owner: int) -> None:
    if os.getpid() == owner:  # A forked child leaves its parent's cluster alone.
        keeper.communicate(b"\n")
