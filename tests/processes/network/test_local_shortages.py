"""A client whose own machine lacks something takes no node for dead."""

import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from rig import PORT, Site

# Until the shortage begins, a route keeps it from connecting to any node but its seed.
CLIENT = """
import ctypes, errno, subprocess, sys, shardkeep
seed, name, shortage = sys.argv[1:]
client = shardkeep.connect(seed, timeout=60)
assert name in client.sessions()
if shortage.startswith("fail "):
    _, call, error = shortage.split()
    here = ctypes.CDLL(None)
    (ctypes.c_char * 32).in_dll(here, "failing").value = call.encode()
    ctypes.c_int.in_dll(here, "spared_port").value = int(seed.rpartition(":")[2])
    ctypes.c_int.in_dll(here, "failure").value = getattr(errno, error)
else:
    subprocess.run(shortage, shell=True, check=True)
subprocess.run("ip route del unreachable 192.0.2.2", shell=True, check=True)
try:
    print(client.resume(name, timeout=60 if shortage == "true" else 20).read(0).decode())
except shardkeep.Error as error:
    print(type(error).__name__, error)
"""
# Each with the words in which the error names it.
SHORTAGES = {
    "sysctl -qw net.ipv4.ip_local_reserved_ports=1024-65535": "Cannot assign requested address",
    "ip route del default": "Network is unreachable",
    "mount --bind /dev/null /etc/hosts": "Temporary failure in name resolution",
    "fail socket ENOBUFS": "No buffer space",
    "fail sendmsg ENOMEM": "Cannot allocate memory",
    "fail epoll_ctl ENOSPC": "No space left",
}


class NamedSite(Site):
    """Other namespaces reach its nodes by their names, and the first by its address."""

    def address(self, i):
        return f"node{i}.test:{self.port + 10 + i}" if i else f"192.0.2.1:{self.port + 10}"

    def launch(self, i, *switches, **flags):
        super().launch(i, "--allow-insecure", *switches, **flags)


def make_machines(count, folder):
    (folder / "hosts").write_text("".join(f"192.0.2.2 node{i}.test\n" for i in range(9)))
    (folder / "resolv.conf").write_text("nameserver 127.0.0.1\n")
    script = f"""set -e
        mount --bind {folder}/hosts /etc/hosts; mount --bind {folder}/resolv.conf /etc/resolv.conf
        mkdir -p /run/netns; mount -t tmpfs tmpfs /run/netns
        ip addr add 192.0.2.1/32 dev lo; ip addr add 192.0.2.2/32 dev lo
        for n in $(seq 0 {count - 1}); do
          ip netns add c$n; ip link add v$n type veth peer name far netns c$n
          ip addr add 10.9.$n.1/24 dev v$n; ip link set v$n up; ip -n c$n link set lo up
          ip -n c$n addr add 10.9.$n.2/24 dev far; ip -n c$n link set far up
          ip -n c$n route add default via 10.9.$n.1; ip -n c$n route add 192.0.2.1 via 10.9.$n.1
          ip -n c$n route add unreachable 192.0.2.2
        done"""
    subprocess.run(script, shell=True, check=True)


@pytest.mark.takes(40)
def test_a_client_that_cannot_connect_is_told_unavailable_and_why(tmp_path):
    site, cases = NamedSite(racks=9, memory="16MiB"), ["true", *SHORTAGES]
    site.seeds, library = f"192.0.2.1:{PORT + 10}", tmp_path / "failing_call.so"
    source = Path(__file__).with_name("failing_call.c")
    subprocess.run(["cc", "-shared", "-fPIC", source, "-o", library], check=True)
    make_machines(len(cases), tmp_path)

    def resume(n):
        site.connect(60).create(f"s{n}").append(b"kept")
        machine = ["ip", "netns", "exec", f"c{n}", "env", f"LD_PRELOAD={library}"]
        command = [*machine, sys.executable, "-c", CLIENT, site.seeds, f"s{n}", cases[n]]
        return subprocess.check_output(command, text=True)

    with site, ThreadPoolExecutor(len(cases)) as pool:
        control, *answers = pool.map(resume, range(len(cases)))
    assert control == "kept\n"
    wrong = {
        shortage: answer
        for (shortage, cause), answer in zip(SHORTAGES.items(), answers)
        if not (answer.startswith("Unavailable") and cause in answer)
    }
    assert wrong == {}
