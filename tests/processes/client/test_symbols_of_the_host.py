"""No symbol of a host reaches the client's libraries, and none of theirs reaches the host."""

import json
import os
import re
import subprocess
import sys
from pathlib import Path

import pytest
import rig
import shardkeep
from native_programs import LIBRARY, build, run

DATA = bytes(at % 251 for at in range(1 << 20))
MODULE = next(Path(shardkeep.__file__).parent.glob("_native*.so"))
# Python's own users of OpenSSL are loaded before the traps.
SAVE_IN_PYTHON = """
import ctypes, hashlib, ssl, sys
ctypes.CDLL(sys.argv[1], ctypes.RTLD_GLOBAL)
import shardkeep
shardkeep.connect().create("s").append(bytes(at % 251 for at in range(1 << 20)), critical=True)
"""
MULTIPLY_AS_AES_DOES = """
unsigned char gf_mul(unsigned char a, unsigned char b) {
  unsigned char product = 0;
  for (; b; b >>= 1, a = a << 1 ^ (a & 0x80 ? 0x1b : 0)) product ^= b & 1 ? a : 0;
  return product;
}
"""


def symbols(path, which):
    return [line.split()[-1] for line in run("nm", "-D", which, path).splitlines()]


def library_with(source, folder):
    (folder / "host.c").write_text(source)
    run("cc", "-shared", "-fPIC", folder / "host.c", "-o", folder / "host.so")
    return str(folder / "host.so")


def traps(folder):
    """A library with every name that the client's libraries define. Each kills its caller."""
    linked = re.findall(r"=> (\S+/lib(?:isal|protobuf|fmt|ssl|crypto)\S+)", run("ldd", rig.PROGRAM))
    assert len(linked) == 5
    names = {name.partition("@")[0] for path in linked for name in symbols(path, "--defined-only")}
    # The C++ library has some of the same templates, and may well use a host's.
    names = sorted(name for name in names if not re.match(r"OPENSSL_\d|_Z[A-Z]{0,4}St?", name))
    assert {"gf_mul", "SSL_new"} <= set(names)
    lines = [f'void trap{n}(void) asm("{name}");\n' for n, name in enumerate(names)]
    lines += [f"void trap{n}(void) {{ __builtin_trap(); }}\n" for n in range(len(names))]
    return library_with("".join(lines), folder)


@pytest.mark.parametrize("shared_object", [LIBRARY, MODULE], ids=["library", "module"])
def test_the_client_needs_only_the_languages_libraries_and_exports_only_its_own(shared_object):
    needed = re.findall(r"NEEDED +([a-z_+]+)", run("objdump", "-p", shared_object))
    assert set(needed) <= {"libc", "libm", "libstdc++", "libgcc_s", "ld"}
    exported = symbols(shared_object, "--defined-only")
    assert exported
    assert [name for name in exported if not re.match(r"(_ZNK?9)?shardkeep|PyInit", name)] == []


@pytest.mark.parametrize("host", ["c", "python", "node"])
def test_a_hosts_block_outlives_three_racks_whatever_the_host_defines(host, tmp_path):
    cluster, keys = tmp_path / "cluster", tmp_path / "keys"
    run(rig.PROGRAM, "certs", keys)
    token = run(rig.PROGRAM, "token", keys, "--tenant=one").strip()
    if host == "node":  # It has a gf_mul and an OpenSSL of its own.
        addon = build("save_in_a_host.c", tmp_path, "-shared", "-fPIC")
        command = ["node", "-e", "process.dlopen({exports: {}}, process.argv[1])", addon]
    elif host == "c":
        command = ["env", f"LD_PRELOAD={traps(tmp_path)}", build("save_in_a_host.c", tmp_path)]
    else:
        command = [sys.executable, "-c", SAVE_IN_PYTHON, traps(tmp_path)]
    flags = [f"--dir={cluster}", f"--tls={keys}", "--racks=14", "--memory=16MiB"]
    subprocess.run([rig.PROGRAM, "up", *flags, "--detach"], check=True)
    try:
        described = json.loads((cluster / "cluster.json").read_text())
        seeds, authority = described["seeds"], str(keys / "ca.pem")
        racks = [node["rack"] for node in described["nodes"]]
        run(*command, SHARDKEEP_SEEDS=seeds, SHARDKEEP_TLS=authority, SHARDKEEP_TOKEN=token)
        run(rig.PROGRAM, "kill", f"--dir={cluster}", *racks[:3])
        client = shardkeep.connect(seeds, tls=authority, token=token, timeout=60)
        assert client.resume("s").read(0) == DATA
    finally:
        run(rig.PROGRAM, "down", f"--dir={cluster}")


@pytest.mark.parametrize("command", ["ls", "node"])
def test_a_program_whose_code_gives_a_wrong_answer_does_not_start(command, tmp_path):
    wrong = library_with(MULTIPLY_AS_AES_DOES, tmp_path)
    flags = {
        "ls": ["--seeds=0123456789abcdef@127.0.0.1:1"],
        "node": [
            "--rack=a",
            f"--dir={tmp_path}",
            "--cluster-id=0123456789abcdef",
            "--etcd=127.0.0.1:1",
        ],
    }
    done = subprocess.run(
        [rig.PROGRAM, command, *flags[command]],
        env=os.environ | {"LD_PRELOAD": wrong},
        capture_output=True,
        text=True,
        timeout=60,
    )
    assert done.returncode == 2
    assert "the erasure code gives a wrong answer" in done.stderr
