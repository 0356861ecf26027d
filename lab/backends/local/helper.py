"""Runs one of the programs in programs/, which make a workload's conditions."""

import contextlib
import subprocess

from lab.errors import LabError


class Helper:
    """A process that is ready once it has printed a line, and ends when its input closes.

    So it ends with the lab, however that ends. It is not among the run's processes, because its
    CPU time is not the system's. It stays in the lab's session, because Linux may share the cores
    among sessions first and only then among threads.
    """

    def __init__(self, *command):
        self._popen = subprocess.Popen(
            list(map(str, command)),
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            process_group=0,
        )
        self.pid = self._popen.pid
        self.greeting = self._answer()

    def ask(self, line) -> str:
        with contextlib.suppress(BrokenPipeError):
            print(line, file=self._popen.stdin, flush=True)
        return self._answer()

    def stop(self):
        self._popen.kill()
        with contextlib.suppress(BrokenPipeError):
            self._popen.stdin.close()
        self._popen.stdout.close()
        self._popen.wait()

    def _answer(self):
        if not (line := self._popen.stdout.readline()):
            raise LabError(f"{self._popen.args[0]} ended with code {self._popen.wait()}")
        return line.strip()
