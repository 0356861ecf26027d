"""While no session can be opened, some paging rule of packaging/alerts.yml must stay pending.

- All nodes share one node.pem, as the guide to deploying has it, and it expires.
- Five of ten racks lose power at a tolerance of 2. This case waits out the longest grace, which is
  three minutes.

In the controls the certificate is renewed in time, or only four racks lose power.
"""

import datetime
import json
import subprocess
import time
import urllib.request

import pytest
import shardkeep
from rig import PROGRAM, ROOT, Site, until


def start_prometheus(site):
    jobs = {"shardkeep": [site.port + 60 + i for i in site.racks], "etcd": [site.port]}
    config = {
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(ROOT / "packaging" / "alerts.yml")],
        "scrape_configs": [
            {"job_name": job, "static_configs": [{"targets": [f"127.0.0.1:{p}" for p in ports]}]}
            for job, ports in jobs.items()
        ],
    }
    (site.dir / "prometheus.yml").write_text(json.dumps(config))
    site._spawn(
        "prometheus",
        "prometheus",
        f"--config.file={site.dir}/prometheus.yml",
        f"--storage.tsdb.path={site.dir}/tsdb",
        f"--web.listen-address=127.0.0.1:{site.port + 7}",
    )
    until(lambda: len(ask(site, "query?query=up==1")["result"]) == len(site.racks) + 1)


def ask(site, path):
    return json.load(urllib.request.urlopen(f"http://127.0.0.1:{site.port + 7}/api/v1/{path}"))[
        "data"
    ]


def alerts(site):
    return {
        (a["labels"]["alertname"], a["labels"]["severity"]) for a in ask(site, "alerts")["alerts"]
    }


def assert_readable_or_paged(site, seconds, **settings):
    """It is enough that some paging rule stays pending for 15 s."""
    deadline = time.time() + seconds
    try:
        with shardkeep.connect(site.seeds, timeout=10, **settings) as client:
            assert all(client.open(f"s{n}").read(0) == b"plan" for n in range(20))
        return
    except shardkeep.Error as error:
        failure = repr(error)
    quiet_at = time.time()
    while time.time() < quiet_at + 15:
        if not any(severity == "page" for _, severity in alerts(site)):
            quiet_at = time.time()
            assert time.time() < deadline, f"{failure}, and the only alerts are {alerts(site)}"
        time.sleep(1)


def fill(site, **settings):
    with shardkeep.connect(site.seeds, **settings) as client:
        for n in range(20):
            client.create(f"s{n}").append(b"plan")


@pytest.mark.parametrize("case", ["expires", "control_is_renewed"])
@pytest.mark.known_bug("H3056", "and the only alerts are")
@pytest.mark.takes(130)
def test_somebody_is_paged_when_the_certificate(case, tmp_path):
    tls, ends = tmp_path / "tls", time.time() + 25
    subprocess.run([PROGRAM, "certs", tls], check=True)
    # The same certificate again, with an end 25 s from now.
    (tls / "index").touch()
    (tls / "ca.cnf").write_text(
        "[ca]\ndefault_ca=c\n[c]\ndatabase=index\nnew_certs_dir=.\nrand_serial=yes\n"
        "default_md=sha256\npolicy=p\ncopy_extensions=copy\n[p]\ncommonName=supplied\n"
    )
    end = datetime.datetime.fromtimestamp(ends, datetime.UTC).strftime("%y%m%d%H%M%SZ")
    subprocess.run(
        "openssl x509 -x509toreq -in node.pem -key node.key -copy_extensions copy -out request && "
        "openssl ca -batch -notext -config ca.cnf -cert ca.pem -keyfile ca.key -in request "
        f"-out node.pem -enddate {end}",
        shell=True, cwd=tls, check=True, capture_output=True,
    )  # fmt: skip
    token = subprocess.check_output([PROGRAM, "token", tls, "--admin"], text=True).strip()
    site = Site(3, memory="8MiB")
    for i in site.racks:
        site.flags[i]["tls"] = tls
    with site:
        fill(site, tls=str(tls), token=token)
        if "control" in case:
            subprocess.run([PROGRAM, "certs", tls], check=True)
        start_prometheus(site)
        time.sleep(max(0, ends + 2 - time.time()))
        assert_readable_or_paged(site, 60, tls=str(tls), token=token)


@pytest.mark.parametrize("racks", [5, 4], ids=["five_of_ten", "control_with_four"])
@pytest.mark.known_bug("H3056", "and the only alerts are")
@pytest.mark.takes(130)
def test_somebody_is_paged_when_racks_lose_power(racks):
    site = Site(10, memory="8MiB")
    for i in site.racks:
        site.flags[i]["tolerance"] = 2
    with site:
        fill(site)
        start_prometheus(site)
        site.cut_power(*range(racks))
        assert_readable_or_paged(site, 200)
