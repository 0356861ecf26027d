"""A peer's client process, which serves one session, as each of the lab's generators does here.

Each command is a JSON line, and so is its answer. Times are of the monotonic clock.

  {name, blocks, block_bytes, copies, seed, writer, seeds}  comes first    -> {}
  {do: preload}                                                            -> {contents}
  {do: write | read, mode, contents, skew, end_ns}  one block after another -> {bytes}
  {do: resume, mode, contents}                      gets its buffers ready  -> {}
  {}  reads all blocks and adds one                       -> {read_ns, written_ns, copies}

Every block read is compared with its content id, and a wrong one ends the process.
"""

import json
import select
import time

from lab.errors import LabError

_TIMEOUT_S = 120


class Worker:
    def __init__(self, process):
        self.process = process

    def send(self, **command):
        try:
            self.process.popen.stdin.write(json.dumps(command).encode() + b"\n")
            self.process.popen.stdin.flush()
        except BrokenPipeError:
            raise self._ended() from None

    def has_answered(self, deadline_s) -> bool:
        wait_s = max(0, deadline_s - time.monotonic())
        return bool(select.select([self.process.popen.stdout], [], [], wait_s)[0])

    def answer(self, deadline_s) -> dict:
        if not self.has_answered(deadline_s):
            raise LabError(f"{self.process.name} did not answer:\n{self.process.log_tail()}")
        if line := self.process.popen.stdout.readline():
            return json.loads(line)
        raise self._ended()

    def _ended(self):
        return LabError(f"{self.process.name} has ended:\n{self.process.log_tail()}")


def answers(workers, after_s=0) -> list[dict]:
    deadline_s = time.monotonic() + after_s + _TIMEOUT_S
    return [worker.answer(deadline_s) for worker in workers]
