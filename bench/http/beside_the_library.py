"""Times appends of 4 KiB and a resume of 1 GiB from Go over HTTP, in turn with the library.

Run it with the Python that has the package. The cluster has TLS, and needs about 3 GB.
"""

import os
import statistics
import subprocess
import tempfile
import time
import zlib
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import shardkeep

PROGRAM = Path(shardkeep.__file__).parent / "bin" / "shardkeep"
APPENDS = 1000
SESSION_BYTES = 1 << 30
ROUNDS = 5


def run(*words: object) -> str:
    return subprocess.check_output(list(map(str, words)), text=True)


@contextmanager
def cluster_with_server(folder: Path) -> Iterator[None]:
    run(PROGRAM, "certs", folder / "tls")
    os.environ["XDG_STATE_HOME"] = str(folder)
    os.environ["SHARDKEEP_TLS"] = str(folder / "tls" / "ca.pem")
    os.environ["SHARDKEEP_TOKEN"] = run(PROGRAM, "token", folder / "tls", "--admin").strip()
    run(PROGRAM, "up", "--detach", "--memory=256MiB", f"--tls={folder}/tls")
    with subprocess.Popen(
        [PROGRAM, "serve", f"--listen={folder}/s"], stdout=subprocess.PIPE
    ) as server:
        try:
            assert server.stdout and server.stdout.readline()
            yield
        finally:
            server.terminate()
            run(PROGRAM, "down")


def measure(folder: Path) -> dict[str, list[float]]:
    client = shardkeep.connect()
    buffer = bytearray(os.urandom(SESSION_BYTES))
    checksum = zlib.crc32(buffer)
    client.create("large").extend(buffer)
    took: dict[str, list[float]] = {}

    def note(what: str, seconds: float) -> None:
        took.setdefault(what, []).append(1000 * seconds)

    for number in range(ROUNDS):
        session = client.create(f"library-{number}")
        for _ in range(APPENDS):
            began = time.monotonic()
            session.append(bytes(4096))
            note("append, library", time.monotonic() - began)
        for line in run(folder / "caller", folder / "s", "append", f"go-{number}", APPENDS).split():
            note("append, HTTP", float(line))

        began = time.monotonic()
        client.resume("large").restore(buffer)
        note("resume, library", time.monotonic() - began)
        answer = run(folder / "caller", folder / "s", "resume", "large", SESSION_BYTES).split()
        note("resume, HTTP", float(answer[0]))
        assert int(answer[1]) == zlib.crc32(buffer) == checksum
    return took


def main() -> None:
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        run("go", "build", "-C", Path(__file__).parent, "-buildvcs=false", "-o", folder / "caller")
        with cluster_with_server(folder):
            took = measure(folder)
    for what, times in took.items():
        worst = sorted(times)[len(times) * 99 // 100]
        print(f"{what}: median {statistics.median(times):.2f} ms, p99 {worst:.2f} ms")


if __name__ == "__main__":
    main()
