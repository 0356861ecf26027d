"""A call that fails as *denied* did not happen, also if its token expires during the call."""

import collections
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import shardkeep
from rig import PROGRAM, Site


def run(*words):
    return subprocess.check_output([PROGRAM, *words], text=True).strip()


@pytest.mark.parametrize("case", ["no_fault", "etcd_stalls", "control_where_the_token_lasts"])
@pytest.mark.takes(60)
def test_a_create_or_deletion_that_is_denied_has_not_happened(case, tmp_path, monkeypatch):
    """Eight clients create and delete sessions until their token expires."""
    run("certs", tmp_path)
    monkeypatch.setenv("SHARDKEEP_TLS", str(tmp_path / "ca.pem"))
    monkeypatch.setenv("SHARDKEEP_TOKEN", run("token", tmp_path, "--admin"))
    site = Site(14)
    for i in site.racks:
        site.flags[i].update(tls=tmp_path)
    with site, ThreadPoolExecutor(8) as pool:
        lasting = run("token", tmp_path, "--tenant=t")
        judge = shardkeep.connect(site.seeds, token=lasting)

        def exists(name):
            try:
                return bool(judge.resume(name))
            except shardkeep.NotFound:
                return False

        def work(worker, token, end):
            try:
                client = shardkeep.connect(site.seeds, token=token, timeout=20)
            except shardkeep.Denied:  # A busy machine has let the token expire already.
                return f"{worker}-0", "create", "Denied"
            with client:
                for n in range(10**9):
                    for call in "create", "delete":
                        try:
                            getattr(client, call)(f"{worker}-{n}")
                        except shardkeep.Error as error:
                            return f"{worker}-{n}", call, type(error).__name__
                    if time.time() > end:
                        return f"{worker}-{n}", "delete", "ok"

        seen = collections.Counter()
        for turn in range(15 if case == "no_fault" else 4):
            token = run("token", tmp_path, "--tenant=t", "--expires-in=2")
            expiry = int(token.split(".")[3])
            token = lasting if "control" in case else token
            calls = [pool.submit(work, f"s{turn}-{i}", token, expiry + 1) for i in range(8)]
            if case != "no_fault":
                time.sleep(max(0, expiry - 0.2 - time.time()))
                site.processes["etcd"].send_signal(signal.SIGSTOP)
                time.sleep(3)
                site.processes["etcd"].send_signal(signal.SIGCONT)
                time.sleep(2)
            for name, call, outcome in [call.result() for call in calls]:
                seen[call, outcome, exists(name) == (call == "create")] += 1
        print("(call, outcome, has happened):", seen)
        assert "control" in case or any(key[1] in ("Denied", "InDoubt") for key in seen)
        assert [key for key in seen if key[1] not in ("ok", "InDoubt") and key[2]] == []
