"""What callers of `shardkeep serve` are told when their session is replaced or recovered."""

import collections
import shutil
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from http.client import IncompleteRead

import pytest
from rig import PROGRAM, Site, until
from serving import Server, path_of

S = path_of("s")


@pytest.mark.parametrize("route", ["/blocks/0", "/bytes", "/blocks"])
def test_a_name_whose_session_is_being_replaced_is_always_found(route):
    def replace():
        with client.create("s", draft=True) as draft:
            draft.append(b"state")
            draft.publish(replace=True)

    def read():
        seen = collections.Counter()
        while not is_over.is_set():
            try:
                seen[server.ask("GET", S + route).outcome] += 1
            except IncompleteRead:
                seen["cut"] += 1
        return seen

    with Site(racks=3) as site, ThreadPoolExecutor(4) as pool:
        server, client, is_over = Server(site), site.connect(timeout=120), threading.Event()
        replace()
        readers = [pool.submit(read) for _ in range(4)]
        try:
            for _ in range(100):
                replace()
        finally:
            is_over.set()
        seen = sum((reader.result() for reader in readers), collections.Counter())
        assert set(seen) <= {200, "cut", (503, "unavailable")}, seen
        assert server.blocks("s") == [b"state"]
        assert server.ask("GET", S + "/blocks/1").outcome == (404, "not_found")
        client.delete("s")
        assert server.ask("GET", S + route).outcome == (404, "not_found")


@pytest.mark.parametrize("resumes", [0, 3])
def test_an_owner_whose_write_a_recovery_has_lost_is_told_so(resumes):
    with Site(racks=3) as site:
        server = Server(site)
        mine = server.create("s", owner="me")
        server.append("s", mine, 0, b"balance=100")
        assert "recovered" not in server.ask("GET", S).json
        site.kill(*site.racks)
        for i in site.racks:
            shutil.copy(site.arena(i), site.dir / f"old-{i}")
            site.launch(i)
        until(lambda: server.ask("PUT", S + "/blocks/0", b"balance=0", mine).outcome == 200, 90)
        for _ in range(resumes):
            mine = server.ask("POST", S + "/resume", owner="me").generation
        site.kill(*site.racks)
        for i in site.racks:
            shutil.copy(site.dir / f"old-{i}", site.arena(i))
            site.launch(i)
        recover = [PROGRAM, "recover", "s", "--seeds", site.seeds]
        run = lambda: subprocess.run(recover, capture_output=True, check=False)
        until(lambda: b"Acknowledged writes" in run().stdout, 90)

        for answer in server.append("s", mine, 1, b"next"), server.ask("GET", S, generation=mine):
            assert answer.outcome == (412, "fenced") and "recovered" in answer.json["message"]
            assert not {"owner", "generation"} & set(answer.json)
        resumed = server.ask("POST", S + "/resume", owner="me")
        assert resumed.json["recovered"]["writes_may_be_missing"]
        assert server.ask("POST", S + "/resume", owner="rival").outcome == 200
        assert server.append("s", resumed.generation, 1, b"next").json["owner"] == "rival"
