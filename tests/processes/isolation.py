"""Runs a function in a child process that has a deadline and, as root, a machine of its own.

There it has its own ports, firewall, mounts, shared memory and process ids. So tests can run side
by side, and whatever one has started or stored ends with it.
"""

import contextlib
import ctypes
import functools
import os
import select
import signal
import subprocess
import sys
import traceback

import pytest

CLONE_NEWNS, CLONE_NEWIPC, CLONE_NEWPID, CLONE_NEWNET = 0x20000, 0x8000000, 0x20000000, 0x40000000
PR_SET_PDEATHSIG = 1
FURNISH = """mount --make-rprivate / && mount -t proc proc /proc && mount -t tmpfs tmpfs /dev/shm &&
             ip link set lo up"""
LIBC = ctypes.CDLL(None, use_errno=True)


@functools.cache
def has_namespaces():
    unshare = ["unshare", "--mount", "--ipc", "--pid", "--net", "--fork"]
    return subprocess.run([*unshare, "sh", "-c", FURNISH], capture_output=True).returncode == 0


def require_namespaces():
    if not has_namespaces():
        end = pytest.fail if os.environ.get("CI") == "true" else pytest.skip
        end("needs root, to have network and mount namespaces of its own")


def fork(work):
    """Returns the id of a child that calls `work` and exits with its result, or dies with us."""
    if child := os.fork():
        return child
    status = 1
    try:
        LIBC.prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
        status = work() or 0
    except BaseException:
        traceback.print_exc()
    finally:
        sys.stderr.flush()
        os._exit(status)


def wait_for(child):
    """Returns the child's exit status as a shell would, and reaps any orphans meanwhile."""
    while (ended := os.wait())[0] != child:
        pass
    code = os.waitstatus_to_exitcode(ended[1])
    return code if code >= 0 else 128 - code


def run_contained(work, seconds):
    """Returns None if `work` has returned, and else what has become of it."""
    is_isolated = has_namespaces()

    def init():
        subprocess.run(FURNISH, shell=True, check=True)
        return wait_for(fork(work))

    def contain():
        os.setsid()  # For a fair share of the cores: see ../own_session.py.
        if not is_isolated:
            return work()
        if LIBC.unshare(CLONE_NEWNS | CLONE_NEWIPC | CLONE_NEWPID | CLONE_NEWNET) != 0:
            raise OSError(ctypes.get_errno(), "unshare")
        return wait_for(fork(init))

    child = fork(contain)
    handle = os.pidfd_open(child)
    try:
        has_ended = select.select([handle], [], [], seconds)[0]
    finally:
        os.close(handle)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(child, signal.SIGKILL)
        code = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
    if not has_ended:
        return f"It had not ended after {seconds} s."
    return f"Its process ended with the status {code}." if code else None
