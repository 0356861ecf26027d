"""A certificate that a node loads a few seconds before it is valid must count once it is.

The authority's clock is 5 s ahead of the nodes', which is well within the minute that a secure
cluster allows. Long after those seconds, new clients are served, but no node may be stopped.
Copying the files again, as the refusal advises, changes nothing. In the control it is 5 s behind.
"""

import datetime
import shutil
import subprocess
import time

import pytest
import shardkeep
from rig import PROGRAM, Site


def renew(tls, begins):
    (tls / "index").touch()
    (tls / "ca.cnf").write_text(
        "[ca]\ndefault_ca=c\n[c]\ndatabase=index\nnew_certs_dir=.\nrand_serial=yes\n"
        "default_md=sha256\npolicy=p\ncopy_extensions=copy\n[p]\ncommonName=supplied\n"
    )
    start = datetime.datetime.fromtimestamp(begins, datetime.UTC).strftime("%y%m%d%H%M%SZ")
    subprocess.run(
        "openssl x509 -x509toreq -in node.pem -key node.key -copy_extensions copy -out request && "
        "openssl ca -batch -notext -config ca.cnf -cert ca.pem -keyfile ca.key -in request "
        f"-out renewed -startdate {start} -days 365",
        shell=True, cwd=tls, check=True, capture_output=True,
    )  # fmt: skip
    shutil.copy(tls / "renewed", tls / "node.pem")


@pytest.mark.parametrize("skew", [5, -5], ids=["authority_is_ahead", "control"])
@pytest.mark.known_bug("H3057", "assert asked.returncode == 0.*has expired")
def test_nodes_may_be_stopped_after_a_renewal(skew, tmp_path, monkeypatch):
    tls = tmp_path / "tls"
    subprocess.run([PROGRAM, "certs", tls], check=True, capture_output=True)
    token = subprocess.check_output([PROGRAM, "token", tls, "--admin"], text=True).strip()
    monkeypatch.setenv("SHARDKEEP_TLS", str(tls / "ca.pem"))
    monkeypatch.setenv("SHARDKEEP_TOKEN", token)
    site = Site(3, memory="8MiB")
    for i in site.racks:
        site.flags[i]["tls"] = tls
    with site:
        site.connect().create("s").append(b"plan", critical=True)
        renew(tls, time.time() + skew)
        time.sleep(1.5)
        site.status()  # Nodes look at their files when they next need them.
        time.sleep(15)
        shutil.copy(tls / "renewed", tls / "node.pem")
        time.sleep(3)

        assert shardkeep.connect(site.seeds).resume("s").read(0) == b"plan"
        command = [PROGRAM, "ok-to-stop", "rack-0", "--seeds", site.seeds]
        asked = subprocess.run(command, capture_output=True, text=True)
        assert asked.returncode == 0, asked.stdout
