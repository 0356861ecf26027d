"""Asks nodes over the wire protocol, through the program in lab/check/programs.

Requests and replies are src/wire/message.proto in protobuf's JSON form, with the fields' own names:
64-bit numbers are strings, and bytes are base64.
"""

import json
import subprocess
from pathlib import Path
from typing import Self

BATCH = 1024  # Well within what the transport queues for one peer.


class Probe:
    def __init__(self, program: str | Path, prefix: tuple = ()):
        """`prefix` goes before the program, such as ("ip", "netns", "exec", NAME)."""
        pipe = subprocess.PIPE
        self._process = subprocess.Popen([*prefix, program], stdin=pipe, stdout=pipe, text=True)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_) -> None:
        self.close()

    def close(self) -> None:
        self._process.kill()
        self._process.communicate()

    def ask_all(self, questions: list[tuple[str, dict]], timeout_s: float = 3) -> list[dict]:
        """One reply for each (address, request). A silent node's has the status UNREACHABLE."""
        replies = []
        for first in range(0, len(questions), BATCH):
            replies += self._ask(questions[first : first + BATCH], timeout_s)
        return replies

    def _ask(self, batch: list[tuple[str, dict]], timeout_s: float) -> list[dict]:
        lines = "".join(f"{address} {json.dumps(request)}\n" for address, request in batch)
        self._process.stdin.write(f"{int(timeout_s * 1000)}\n{lines}\n")
        self._process.stdin.flush()
        answers = [self._process.stdout.readline() for _ in batch]
        if not answers[-1]:
            raise RuntimeError(f"shardkeep-probe ended with {self._process.wait()}")
        return [json.loads(answer) for answer in answers]
