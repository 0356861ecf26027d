"""A call that is refused as overloaded has had no effect."""

import contextlib
import signal
import threading

import rig
import shardkeep


def append_slowly(site, session):
    def signal_nodes(number):
        for node in site.racks:
            site.processes[node].send_signal(number)

    signal_nodes(signal.SIGSTOP)
    thaw = threading.Timer(0.6, signal_nodes, [signal.SIGCONT])
    thaw.start()
    session.append(bytes(100))
    thaw.join()


def test_a_batch_is_taken_or_refused_as_a_whole():
    with rig.Site(3) as site:
        session = site.connect(30).create("s")
        for _ in range(17):
            append_slowly(site, session)
        with contextlib.suppress(shardkeep.Overloaded):
            session.append_batch([bytes(100)] * 500)
        assert len(session) in (17, 517)
