"""One node has missed a change of `token.keys` or of its certificate, and only clients notice."""

import os
import shutil
import subprocess
import urllib.error

import pytest
import shardkeep
from rig import PROGRAM, Rig, until


def run(*words):
    return subprocess.check_output([PROGRAM, *words], text=True).strip()


class TwoFolders(Rig):
    """Node 0 has its own copy of the keys."""

    def _spawn(self, name, *command):
        if name == "etcd":
            run("certs", self.dir / "tls")
            shutil.copytree(self.dir / "tls", self.dir / "own")
            os.environ["SHARDKEEP_TLS"] = str(self.dir / "tls")
            os.environ["SHARDKEEP_TOKEN"] = run("token", self.dir / "tls", "--admin")
        else:
            command += ("--tls", self.dir / ("own" if name == 0 else "tls"))
        super()._spawn(name, *command)

    def may_stop(self, name):
        words = [PROGRAM, "ok-to-stop", name, "--only-ask", "--seeds", self.seeds]
        return subprocess.run(words).returncode == 0


def verdict(site):
    try:
        site.http(1, "/ok-to-stop/node-2")
    except urllib.error.HTTPError as refusal:
        return refusal.read().decode()
    return "yes"


@pytest.mark.takes(20)
def test_only_the_node_with_stale_keys_may_be_stopped_until_it_has_the_new_ones():
    with TwoFolders(7000, racks=3) as site:
        run("keys", site.dir / "tls", "--add")
        token = run("token", site.dir / "tls", "--tenant=team")

        def resumes():
            try:
                return shardkeep.connect(site.seeds, token=token).resume("s").read(0) == b"x"
            except shardkeep.Error:
                return False

        until(lambda: "ALARM   node-0: token.keys" in site.status())
        assert not site.may_stop("node-1")
        until(lambda: site.may_stop("node-0"))

        shutil.copy(site.dir / "tls" / "token.keys", site.dir / "own" / "new")
        os.replace(site.dir / "own" / "new", site.dir / "own" / "token.keys")
        until(lambda: site.may_stop("node-1") and "ALARM" not in site.status())
        shardkeep.connect(site.seeds, token=token).create("s").append(b"x", critical=True)
        until(lambda: site.may_stop("node-1"))
        site.kill(1)
        until(resumes)


@pytest.mark.takes(20)
def test_nodes_do_not_count_on_one_whose_certificate_has_expired():
    def sign_for(days):
        ask = "openssl x509 -x509toreq -in node.pem -key node.key -copy_extensions copy"
        sign = f"openssl x509 -req -CA ca.pem -CAkey ca.key -copy_extensions copy -days {days}"
        subprocess.run(f"{ask} | {sign} -out new", shell=True, cwd=site.dir / "own", check=True)
        os.replace(site.dir / "own" / "new", site.dir / "own" / "node.pem")

    with TwoFolders(7000, racks=3) as site:
        until(lambda: verdict(site) == "yes")
        sign_for(-1)
        until(lambda: "node-0: " in verdict(site))
        sign_for(1)
        until(lambda: verdict(site) == "yes")


@pytest.mark.takes(20)
def test_nodes_do_not_count_on_one_that_has_missed_a_new_authority():
    def put(folder, file, text):
        (site.dir / folder / "new").write_text(text)
        os.replace(site.dir / folder / "new", site.dir / folder / file)

    def renew(folder):
        for file in ("node.key", "node.pem", "ca.pem"):
            put(folder, file, (site.dir / "next" / file).read_text())

    with TwoFolders(7000, racks=3) as site:
        run("certs", site.dir / "next")
        old, new = ((site.dir / folder / "ca.pem").read_text() for folder in ("tls", "next"))
        put("tls", "ca.pem", old + new)
        until(lambda: "ALARM   node-0: ca.pem differs" in site.status())
        put("own", "ca.pem", new + old)
        until(lambda: verdict(site) == "yes")  # Their order does not matter.

        put("own", "ca.pem", old)
        renew("tls")
        until(lambda: "node-0: ca.pem differs" in verdict(site))
        renew("own")
        until(lambda: verdict(site) == "yes")
