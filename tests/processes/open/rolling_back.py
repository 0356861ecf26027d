"""The steps of "Rolling etcd back" in docs/operating/incidents.md, for one member of etcd."""

import os
import secrets
import shutil
import subprocess

from rig import PROGRAM, until


def etcdctl(site, *words):
    command = ["etcdctl", f"--endpoints={site.etcd_address}", *map(str, words)]
    subprocess.run(command, env={**os.environ, "ETCDCTL_API": "3"}, capture_output=True, check=True)


def snapshot(site, name):
    etcdctl(site, "snapshot", "save", site.dir / name)
    return site.dir / name


def roll_back(site, file):
    site.kill("etcd")
    shutil.rmtree(site.dir / "etcd")
    peer = f"http://127.0.0.1:{site.port + 1}"
    etcdctl(
        site,
        *("snapshot", "restore", file, f"--data-dir={site.dir}/etcd"),
        f"--initial-cluster=default={peer}",
        f"--initial-advertise-peer-urls={peer}",
        f"--initial-cluster-token={secrets.token_hex(8)}",
    )
    site.start_etcd()
    until(lambda: "ALARM" in (said := site.status()) and "went back" in said)


def run(site, *words):
    """The exit code and all output."""
    command = [PROGRAM, *map(str, words), "--seeds", site.seeds]
    done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    return done.returncode, done.stdout
