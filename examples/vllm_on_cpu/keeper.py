"""Runs a vLLM server, and kills it when standard input closes, as it does even if our parent dies.

Usage: keeper.py BUFFER COMMAND... The file BUFFER is the server's host buffer, which is removed.
"""

import os
import subprocess
import sys
import threading
from contextlib import suppress
from pathlib import Path

import psutil

EXITED = "The server has exited"


def kill(group):
    """Spares Python's resource tracker, which then removes the others' files from /dev/shm."""
    found = True
    while found:  # A server that is starting may fork meanwhile.
        found = False
        for process in psutil.process_iter():
            with suppress(psutil.Error, ProcessLookupError):
                if os.getpgid(process.pid) != group or process.status() == psutil.STATUS_ZOMBIE:
                    continue
                if "multiprocessing.resource_tracker" not in " ".join(process.cmdline()):
                    found = True
                    process.kill()


def main(buffer, *command):
    server = subprocess.Popen(command, stdin=subprocess.DEVNULL, start_new_session=True)
    threading.Thread(target=lambda: print(EXITED, "with", server.wait(), flush=True)).start()
    sys.stdin.read()
    kill(server.pid)
    Path(buffer).unlink(missing_ok=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
