import math

import pytest

from lab.report.fluid import Flow, simulate


def flow(host, critical, bulk=0, start_s=0, rack=0, uplink=math.inf):
    return Flow(start_s, host, rack, 10, uplink, critical, bulk)


def times(*flows):
    simulate(flows)
    return [pytest.approx((flow.critical_s, flow.all_s)) for flow in flows]


def test_a_flow_alone_gets_the_slower_of_link_and_uplink():
    assert times(flow("a", 20, 30)) == [(2, 5)]
    assert times(flow("a", 20, 30, uplink=5)) == [(4, 10)]


def test_a_share_is_released_when_its_flow_ends():
    assert times(flow("a", 10), flow("a", 30)) == [(2, 2), (4, 4)]


def test_critical_bytes_go_before_anyones_bulk():
    assert times(flow("a", 10, 10, uplink=10), flow("b", 30, uplink=10)) == [(2, 5), (4, 4)]


def test_bulk_takes_what_critical_flows_cannot_use():
    assert times(flow("a", 0, 10, uplink=15), flow("b", 40, uplink=15)) == [(0, 2), (4, 4)]


def test_what_a_crowded_host_cannot_take_of_the_uplink_goes_to_its_neighbour():
    crowded = [flow("a", 10, uplink=18) for _ in range(4)]
    assert times(*crowded, flow("b", 16, uplink=18)) == [(4, 4)] * 4 + [(2, 2)]


def test_each_flow_counts_from_its_own_start():
    assert times(flow("a", 30), flow("a", 5, start_s=1), flow("a", 10, start_s=9)) == [
        (3.5, 3.5),
        (1, 1),
        (1, 1),
    ]


def test_racks_do_not_share_an_uplink():
    assert times(flow("a", 10, uplink=10), flow("b", 10, rack=1, uplink=10)) == [(1, 1), (1, 1)]
