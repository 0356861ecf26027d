"""Metrics, alerts, health and the log."""

import json
import re
import signal
import socket
import subprocess
from pathlib import Path
from urllib.parse import quote


def promtool(*words, text=None):
    done = subprocess.run(["promtool", *words], input=text, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr


def log_of(node):
    return [json.loads(line) for line in Path(node["log"]).read_text().splitlines()]


def start_prometheus(shell, nodes, *rules):
    """Returns a function that gives the series of a query."""
    job = {"job_name": "shardkeep", "static_configs": [{"targets": [n["http"] for n in nodes]}]}
    often = {"scrape_interval": "1s", "evaluation_interval": "1s"}
    config = {"global": often, "rule_files": list(map(str, rules)), "scrape_configs": [job]}
    (shell.home / "prometheus.yml").write_text(json.dumps(config))
    address = shell.free_address()
    shell.start_other(
        "prometheus",
        "--config.file=prometheus.yml",
        "--storage.tsdb.path=tsdb",
        f"--web.listen-address={address}",
    )

    def query(expression):
        code, body = shell.fetch(address, f"/api/v1/query?query={quote(expression)}")
        assert code not in (400, 422), f"{expression}: {body}"
        return json.loads(body)["data"]["result"] if code == 200 else []

    return query


def test_the_alert_rules_fire_when_they_should_and_each_has_its_advice(shell):
    promtool("test", "rules", shell.root / "tests/cli/alerts_test.yml")
    alerts = re.findall(r"alert: Shardkeep(\w+)", (shell.root / "packaging/alerts.yml").read_text())
    advice = (shell.root / "docs/operating/monitoring.md").read_text()
    assert [alert for alert in alerts if f"`{alert}`" not in advice] == []


def test_prometheus_scrapes_the_nodes_and_notices_the_loss_of_a_rack(shell):
    nodes = shell.up_small()["nodes"]
    shell.run("put", "secret-name", "-", stdin=b"x" * 100_000)
    rules = shell.root / "packaging/alerts.yml"
    query = start_prometheus(shell, nodes, rules)

    def alerts():
        return {each["metric"]["alertname"] for each in query("ALERTS")}

    shell.until(lambda: query("sum(shardkeep_ready)==3") and query("sum(shardkeep_sessions)==1"))
    shell.until(lambda: query("sum(shardkeep_holder_stored_bytes_total)>=200000"))
    shell.until(lambda: alerts() == set())
    for node in nodes:
        metrics = shell.fetch(node["http"], "/metrics")[1]
        promtool("check", "metrics", text=metrics)
        assert "secret-name" not in metrics
        assert [line["level"] for line in log_of(node)] == ["info", "info"]

    # These two have no series until there is something to count.
    used = set(re.findall(r"shardkeep_\w+", rules.read_text()))
    known = set(re.findall(r"shardkeep_\w+", metrics))
    assert used - known <= {"shardkeep_blocks", "shardkeep_rack_flapping"}

    shell.stop(nodes[0], signal.SIGKILL)
    shell.until(lambda: {"ShardkeepTooFewRacks", "ShardkeepNodesDown"} <= alerts())
    shell.until(lambda: query("sum(shardkeep_blocks)==1"))


def test_every_query_of_the_dashboard_finds_series_with_the_labels_of_its_legend(shell):
    nodes = shell.up_small("--nodes-per-rack", 2, "--disk", "32MiB")["nodes"]
    query = start_prometheus(shell, nodes)
    # A counter appears only once it has counted something.
    shell.run("put", "s", "-", "--critical", stdin=b"x" * 100_000)
    shell.run("get", "s")
    shell.run("drain", max(shell.status()["nodes"], key=lambda n: n["memory"]["fragments"])["name"])
    shell.until(lambda: query("shardkeep_repair_bytes_rebuilt_total"))
    flags = ["--block-size", "256KiB"]
    assert "(full)" in shell.run("put", "too-much", "-", *flags, stdin=b"x" * 100_000_000, code=7)

    def labels_of(expression):
        expression = expression.replace("$job", "shardkeep").replace("$__rate_interval", "5m")
        return [series["metric"].keys() for series in query(expression)]

    panels = json.loads((shell.root / "packaging/dashboard.json").read_text())["panels"]
    targets = [target for panel in panels for target in panel["targets"]]
    assert len(targets) > len(panels)
    for target in targets:
        print(target)  # The last one that is printed has failed.
        shell.until(lambda: labels_of(target["expr"]))
        in_legend = set(re.findall(r"\{\{(\w+)\}\}", target.get("legendFormat", "")))
        assert all(labels == in_legend for labels in labels_of(target["expr"]))


def test_a_node_without_etcd_is_healthy_but_not_ready_and_says_why(shell):
    http = shell.free_address()
    flags = ("--listen", shell.free_address(), "--etcd", shell.free_address(), "--http", http)
    flags += ("--cluster-id", "0123456789abcdef")
    node = shell.start(
        "node", "--rack", "r", "--dir", "d", "--arena", 'a"', "--memory=1MiB", *flags
    )
    shell.until(lambda: shell.fetch(http, "/healthz")[0] == 200)
    assert shell.fetch(http, "/readyz")[0] == 503
    assert shell.fetch(http, "/status.json")[0] == 503
    assert "shardkeep_ready 0" in shell.fetch(http, "/metrics")[1]
    assert 'a"' in json.loads(node.stderr.readline())["message"]
    complaint = json.loads(node.stderr.readline())
    assert (complaint["level"], complaint["rack"]) == ("warning", "r")
    assert "etcd" in complaint["message"]


def test_rubbish_and_callers_that_say_nothing_do_not_keep_out_a_health_check(shell):
    http = shell.up_small()["nodes"][0]["http"]
    shell.until(lambda: shell.fetch(http, "/readyz")[0] == 200)
    callers = [socket.create_connection(http.split(":"), timeout=60) for _ in range(200)]
    callers[-1].sendall(b"\xff" * 1000)
    callers[-2].sendall(b"GET /" + b"a" * 20_000)
    callers[-3].sendall(b"GET / HTTP/1.1\r\nContent-Length: 99999999999\r\n\r\nabc")
    assert shell.fetch(http, "/readyz") == (200, "ready\n")
    assert callers[0].recv(1) == b""
    assert shell.fetch(http, "/", method="DELETE")[0] == 405
    assert shell.fetch(http, "/../../etc/passwd")[0] == 404
    assert shell.fetch(http, "/session.json?%")[0] == 404
    assert shell.fetch(http, "/session.json")[0] == 400
    assert callers[-4].recv(1) == b""  # Nobody has needed its place, but its time has run out.
    for caller in callers:
        caller.close()
