"""Starts the fleet simulator and sends it commands. Each is a line of JSON, as is its answer."""

import json
import subprocess

from lab.errors import LabError


class Simulator:
    def __init__(self, program):
        pipe = subprocess.PIPE
        self._popen = subprocess.Popen([program], stdin=pipe, stdout=pipe, text=True)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._popen.kill()
        self._popen.communicate()

    def execute(self, what, **keys) -> dict:
        self._popen.stdin.write(json.dumps({"do": what} | keys) + "\n")
        self._popen.stdin.flush()
        if answer := self._popen.stdout.readline():
            return json.loads(answer)
        code = self._popen.wait()
        hint = ": it may have run out of memory" if code == -9 else ""
        raise LabError(f"the simulator ended with {code} during `{what}`{hint}")
