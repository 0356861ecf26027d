"""Starts the lab's processes, and makes sure that neither they nor their files outlive it."""

import contextlib
import os
import signal
import subprocess
import threading
import time
from pathlib import Path

from lab.errors import LabError

_TICKS_PER_S = os.sysconf("SC_CLK_TCK")

# Waits for the lab's end of a pipe to close, which it does however the lab ends, even by SIGKILL.
_JANITOR = """
group=$1; shift
read -r _
kill -KILL -- "-$group" 2>/dev/null
for _ in 1 2 3 4 5; do rm -rf -- "$@" 2>/dev/null && break; sleep 0.2; done
"""


class Process:
    def __init__(self, name, popen, log):
        self.name, self.popen, self.log = name, popen, log
        self.killed = False
        self._cpu_s = 0.0

    def signal(self, number):
        # It is reaped only by wait(), so until then its id cannot pass to another process.
        if self.popen.returncode is None:
            os.kill(self.popen.pid, number)

    def kill(self):
        self.killed = self.killed or self.exit_code() is None
        self.signal(signal.SIGKILL)

    def wait(self):
        if self.popen.returncode is not None:
            return
        with contextlib.suppress(ChildProcessError):
            os.waitid(os.P_PID, self.popen.pid, os.WEXITED | os.WNOWAIT)
        self.cpu_s()
        self.popen.wait()
        for pipe in filter(None, (self.popen.stdin, self.popen.stdout)):
            with contextlib.suppress(OSError):
                pipe.close()

    def exit_code(self) -> int | None:
        """Negative for a signal, and None while it runs."""
        try:
            if self.popen.returncode is None:
                end = os.waitid(os.P_PID, self.popen.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT)
                return end and (end.si_status if end.si_code == os.CLD_EXITED else -end.si_status)
        except ChildProcessError:
            pass
        return self.popen.returncode

    def cpu_s(self) -> float:
        if fields := self._read("stat").rpartition(")")[2].split():
            self._cpu_s = (int(fields[11]) + int(fields[12])) / _TICKS_PER_S
        return self._cpu_s

    def private_resident_bytes(self) -> int:
        """All that is resident but shared memory, which is where an arena lives."""
        lines = (line.split() for line in self._read("status").splitlines())
        return sum(int(words[1]) << 10 for words in lines if words[0] in ("RssAnon:", "RssFile:"))

    def sockets(self) -> int:
        count = 0
        for descriptor in Path(f"/proc/{self.popen.pid}/fd").glob("*"):
            with contextlib.suppress(OSError):
                count += os.readlink(descriptor).startswith("socket:")
        return count

    def log_tail(self) -> str:
        return "\n".join(self.log.read_text(errors="replace").splitlines()[-8:])

    def check_alive(self):
        if (code := self.exit_code()) is not None:
            raise LabError(f"{self.name} ended with code {code}:\n{self.log_tail()}")

    def _read(self, file):
        with contextlib.suppress(OSError):
            if self.popen.returncode is None:
                return Path(f"/proc/{self.popen.pid}/{file}").read_text()
        return ""


class Processes:
    """One process group, apart from the terminal's, so that Ctrl-C reaches the lab alone."""

    def __init__(self, log_dir, doomed_paths):
        self._log_dir = log_dir
        self._lock = threading.Lock()
        self._closed = False
        self.all = []
        # Holds on to the group's id for as long as the janitor may use it.
        self._anchor = subprocess.Popen(["sleep", "infinity"], process_group=0, **_no_streams())
        self._janitor = subprocess.Popen(
            ["bash", "-c", _JANITOR, "janitor", str(self._anchor.pid), *map(str, doomed_paths)],
            start_new_session=True,
            **_no_streams() | {"stdin": subprocess.PIPE},
        )

    def start(self, name, command, piped=False, env=None) -> Process:
        log = self._log_dir / f"{name}.log"
        with self._lock, open(log, "ab") as output:
            if self._closed:
                raise LabError("the lab is closing")
            popen = subprocess.Popen(
                list(map(str, command)),
                stdin=subprocess.PIPE if piped else subprocess.DEVNULL,
                stdout=subprocess.PIPE if piped else output,
                stderr=output,
                process_group=self._anchor.pid,
                env=env,
            )
            self.all.append(process := Process(name, popen, log))
        return process

    def crashed(self) -> list[Process]:
        return [process for process in self.all if not process.killed and process.exit_code()]

    def close(self):
        with self._lock:
            self._closed = True
        os.killpg(self._anchor.pid, signal.SIGKILL)
        for process in self.all:
            process.wait()
        self._janitor.communicate()
        self._anchor.wait()


def _no_streams():
    return dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.DEVNULL)


def run_tool(*command, script=None) -> str:
    """Runs a short command to its end, and gives its output."""
    try:
        result = subprocess.run(
            list(map(str, command)), input=script or "", capture_output=True, text=True
        )
    except FileNotFoundError:
        raise LabError(f"{command[0]} is missing: run tools/setup") from None
    if result.returncode:
        raise LabError(f"{' '.join(map(str, command))} failed: {result.stderr.strip()}")
    return result.stdout


def run_batch(tool, commands):
    """Runs many commands of ip, tc or bridge in one process."""
    if commands:
        run_tool(tool, "-batch", "-", script="\n".join(commands) + "\n")


def wait_until(is_done, timeout_s, gap_s=0.05) -> bool:
    deadline = time.monotonic() + timeout_s
    while not is_done():
        if time.monotonic() > deadline:
            return False
        time.sleep(gap_s)
    return True
