"""A virtual processor of the level x86-64-v2 has SSE 4.2 and no PCLMULQDQ.

That is what Proxmox gives a new machine. The programs run under Debian's qemu-user.
"""

import shutil
import subprocess

import pytest
import rig

LEVEL_2 = "qemu64,+aes,+popcnt,+pni,+sse4.1,+sse4.2,+ssse3"
PROCESSORS = [
    pytest.param(LEVEL_2, id="without-pclmul"),
    pytest.param(LEVEL_2 + ",+pclmulqdq", id="control-with-pclmul"),
    pytest.param("qemu64", id="control-without-sse4"),
]
QEMU = ["prlimit", "--core=0", "qemu-x86_64", "-cpu"]
pytestmark = pytest.mark.skipif(not shutil.which("qemu-x86_64"), reason="needs qemu-user")


@pytest.mark.parametrize("processor", PROCESSORS)
@pytest.mark.known_bug("H3043", "assert done.returncode == 0.*assert -4 == 0")
def test_any_processor_runs_a_client(processor, tmp_path):
    (tmp_path / "file").write_bytes(b"state" * 1000)
    with rig.Site(3) as site:
        put = [rig.PROGRAM, "put", "s", tmp_path / "file", "--seeds", site.seeds]
        done = subprocess.run([*QEMU, processor, *put], timeout=60)
        assert done.returncode == 0
        assert site.connect().resume("s").read(0) == b"state" * 1000


@pytest.mark.parametrize("processor", PROCESSORS)
@pytest.mark.known_bug("H3043", "assert site.is_ready.*AssertionError: -4")
def test_any_processor_runs_a_node(processor):
    with rig.Site(3) as site:
        site.stop(0)
        command = [*QEMU, processor, *site.processes[0].args]
        site.processes[0] = subprocess.Popen(command)
        assert site.is_ready(0, 60), site.processes[0].poll()
        assert rig.outcomes(site, rig.fill(site, 3, 1000), 1000) == {"ok": 3}
        assert not site.has_ended(0)
