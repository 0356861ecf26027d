"""Makes one rack a machine of one core, for `--small-machine`.

Its nodes, its clients and the delay line that carries its outgoing frames share that core, which
nothing else uses. So when the core is short, the machine's packets are late or dropped as well, as
on a virtual machine whose traffic passes through a tunnel. That is the case in which reacting to
lateness can sustain an overload (docs/internals/lateness.md).
"""

import contextlib
import os
from pathlib import Path

from lab.errors import LabError


def confine_a_rack(layout, network, processes) -> int:
    """Takes the last rack that has no member of etcd, and returns its core."""
    core, *others = sorted(os.sched_getaffinity(0))
    racks = [hosts for hosts in layout.racks if not layout.members_on(hosts)]
    if not others or not racks:
        raise LabError("--small-machine needs two cores, and a rack without a member of etcd")
    namespaces = {os.stat(network.namespace_path(host)).st_ino for host in racks[-1]}
    for pid in (os.getpid(), *(process.popen.pid for process in processes.all)):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # It has ended.
            threads = list(Path(f"/proc/{pid}/task").iterdir())
            is_inside = pid != os.getpid() and any(
                (thread / "ns/net").stat().st_ino in namespaces for thread in threads
            )
            for thread in threads:
                os.sched_setaffinity(int(thread.name), [core] if is_inside else others)
    network.delay_lines.confine(racks[-1][0].rack, core, others)
    return core
