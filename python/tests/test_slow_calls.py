import os
import signal
import threading

import pytest
import shardkeep


def signal_all(nodes, number):
    for node in nodes:
        os.kill(node["pid"], number)


@pytest.fixture
def own_nodes():
    with shardkeep.LocalCluster(racks=14) as cluster:
        yield cluster
        signal_all(cluster.nodes, signal.SIGCONT)


def test_a_slow_call_names_the_nodes_that_it_waited_for(own_nodes):
    reports = []
    with own_nodes.connect(on_slow_call=reports.append, slow_after=1) as client:
        session = client.create("slow")
        reader = client.open("slow")
        assert reader.await_changes(timeout=1.1) is None
        assert "await_changes" not in [report.call for report in reports]
        frozen = own_nodes.nodes[:8]
        signal_all(frozen, signal.SIGSTOP)
        with pytest.raises(shardkeep.Error) as failure:
            session.append(b"step", timeout=2)
        report = reports[-1]
        assert (report.call, report.session) == ("write", "slow") and report.seconds >= 2
        assert (
            report.error == {"Unavailable": "unavailable", "InDoubt": "in_doubt"}[failure.typename]
        )
        assert {node["address"] for node in frozen} & set(report.nodes)
        assert 1 < max(report.phases.values()) <= report.seconds

        threading.Timer(1.5, signal_all, [frozen, signal.SIGCONT]).start()
        client.resume("slow", timeout=60)
        assert (reports[-1].call, reports[-1].error) == ("resume", None) and reports[-1].phases


def test_a_report_that_raises_does_not_fail_the_call(cluster, name, caplog):
    with cluster.connect(on_slow_call=lambda _: 1 / 0, slow_after=0) as client:
        assert client.create(name).append(b"kept") == 0
    assert "ZeroDivisionError" in caplog.text
    with pytest.raises(TypeError, match="on_slow_call"):
        cluster.connect(on_slow_call="print")
