"""Creates unnamed network namespaces, which last only while a descriptor or process holds them."""

import contextlib
import ctypes
import os
from pathlib import Path

from lab.errors import LabError

_CLONE_NEWNET = 0x40000000
_CLONE_NEWUSER = 0x10000000
_libc = ctypes.CDLL(None, use_errno=True)


def _check(result):
    if result != 0:
        raise LabError(
            f"cannot make a network namespace ({os.strerror(ctypes.get_errno())}). Links, delays, "
            "cut and slow need one: run as root, or leave them out of the workload"
        )


def _open_current():
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY)


def leave_the_machines_network():
    """For good, and with all later threads and children. Call it before there are other threads."""
    user, group = os.geteuid(), os.getegid()
    if user == 0:
        return _check(_libc.unshare(_CLONE_NEWNET))
    _check(_libc.unshare(_CLONE_NEWUSER | _CLONE_NEWNET))
    Path("/proc/self/setgroups").write_text("deny")
    Path("/proc/self/uid_map").write_text(f"0 {user} 1")
    Path("/proc/self/gid_map").write_text(f"0 {group} 1")
    os.environ["PATH"] += ":/usr/sbin:/sbin"


@contextlib.contextmanager
def _returning():
    home = _open_current()
    try:
        yield
    finally:
        _check(_libc.setns(home, _CLONE_NEWNET))
        os.close(home)


class Namespace:
    def __init__(self):
        with _returning():
            _check(_libc.unshare(_CLONE_NEWNET))
            self._file = _open_current()
        self.path = f"/proc/{os.getpid()}/fd/{self._file}"

    @contextlib.contextmanager
    def entered(self):
        """Moves this thread alone. The sockets and processes that it makes meanwhile stay there."""
        with _returning():
            _check(_libc.setns(self._file, _CLONE_NEWNET))
            yield

    def close(self):
        os.close(self._file)
