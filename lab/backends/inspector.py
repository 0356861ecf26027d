"""Runs the checker's inspector, which asks the nodes where each block's fragments are."""

import json
import os
import signal
import sys

from lab.errors import LabError
from lab.programs import PROJECT


class Inspector:
    def __init__(self, processes, programs, run_dir, addresses):
        self._processes = processes
        self._command = [sys.executable, "-m", "lab.check", "inspect", run_dir.path]
        self._command += ["--seeds", ",".join(addresses), "--probe", programs.probe]
        self._follower = None

    def observation(self, when, failed_hosts=()) -> dict:
        """Counts of sessions, blocks, degraded blocks and lost blocks."""
        skip = ["--skip", ",".join(host.name for host in failed_hosts)] if failed_hosts else []
        process = self._start("--when", when, *skip)
        output = process.popen.stdout.read()
        process.wait()
        if process.exit_code():
            process.killed = True  # It has said why it gave up, which is no crash of the system.
            raise LabError(f"the inspector failed:\n{process.log_tail()}")
        return json.loads(output)

    def follow(self):
        self._follower = self._start("--follow")

    def stop_following(self):
        self._follower.killed = self._follower.exit_code() is None
        self._follower.signal(signal.SIGTERM)
        self._follower.wait()

    def _start(self, *flags):
        env = os.environ | {"PYTHONPATH": str(PROJECT)}
        return self._processes.start("inspector", [*self._command, *flags], piped=True, env=env)
