"""`shardkeep serve` acts only with its caller's token, and shows none to a network."""

import os
import subprocess

import pytest
from rig import PROGRAM, Site
from serving import Server, path_of

S = path_of("s")


def run(*words):
    return subprocess.run(words, capture_output=True, text=True, timeout=120)


class SecureSite(Site):
    def launch(self, i, *switches, **flags):
        if not (certs := self.dir / "tls").exists():
            run(PROGRAM, "certs", certs)
            os.environ["SHARDKEEP_TLS"] = str(certs)
            os.environ["SHARDKEEP_TOKEN"] = self.token("--admin")
        super().launch(i, *switches, tls=certs, **flags)

    def token(self, *flags):
        return run(PROGRAM, "token", self.dir / "tls", *flags).stdout.strip()

    def bearer(self, *flags):
        return {"Authorization": f"Bearer {self.token(*flags)}"}


@pytest.fixture
def site():
    with SecureSite(racks=3) as site:
        yield site


def test_neither_the_servers_environment_nor_an_open_handle_lends_rights(site):
    server, alice = Server(site), site.bearer("--tenant=alice")
    mine = server.create("s", headers=alice)
    server.append("s", mine, 0, b"secret", headers=alice)

    def outcomes(headers):
        read = server.ask("GET", S + "/bytes", None, mine, headers)
        return read.outcome, server.append("s", mine, 1, b"x", headers=headers).outcome

    for none in {}, {"Authorization": "Bearer x"}:
        assert outcomes(none) == ((401, "denied"),) * 2
    assert outcomes(site.bearer("--tenant=bob")) == ((404, "not_found"),) * 2
    assert outcomes(site.bearer("--tenant=alice", "--prefix=t")) == ((403, "denied"),) * 2
    assert outcomes(site.bearer("--tenant=alice", "--read-only")) == (200, (403, "denied"))

    run(PROGRAM, "certs", site.dir / "other")
    for i in range(70):  # More than the server keeps.
        forged = run(PROGRAM, "token", site.dir / "other", "--tenant=alice", f"--quota={i + 1}GiB")
        headers = {"Authorization": f"Bearer {forged.stdout.strip()}"}
        assert server.ask("GET", S, headers=headers).outcome == (403, "denied")
    assert server.append("s", mine, 1, b"b", headers=alice).generation == mine

    renewed = site.bearer("--tenant=alice", "--expires-in=3600")
    assert server.append("s", mine, 2, b"c", headers=renewed).outcome == 200
    assert server.blocks("s", headers=renewed) == [b"secret", b"b", b"c"]


def test_beyond_loopback_it_needs_https_and_tokens(site):
    certificate, key = site.dir / "https.pem", site.dir / "https.key"
    words = ["req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=localhost"]
    run("openssl", *words, "-out", certificate, "-keyout", key)
    https = [f"--certificate={certificate}", f"--key={key}"]
    for flags in [], [*https, "--tls=off"]:
        serve = [PROGRAM, "serve", f"--seeds={site.seeds}", "--listen=0.0.0.0:7480", *flags]
        assert "beyond loopback" in run("env", "-u", "SHARDKEEP_TOKEN", *serve).stderr

    Server(site, *https, listen="0.0.0.0:7480")
    site.connect().create("s").extend(b"x" * 3_000_000)
    curl = ["curl", "-fsS", "--noproxy", "*", "--oauth2-bearer", os.environ["SHARDKEEP_TOKEN"]]
    secure = run(*curl, "--cacert", certificate, f"https://localhost:7480{S}/bytes")
    assert (secure.returncode, secure.stdout) == (0, "x" * 3_000_000)
    assert run(*curl, f"http://localhost:7480{S}/bytes").returncode != 0
