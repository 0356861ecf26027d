"""The chart and update-racks under Kubernetes's real control plane. Run `make test-kubernetes`."""

import pytest
import shardkeep
from control_plane import Kubernetes, must
from kubelets import NAMESPACE
from rig import until

pytestmark = pytest.mark.kubernetes
TOO_MUCH, A_WRONG_FLAG = "cpu=9", "extraArgs={--no-such-flag}"  # A machine has eight cores.
HARMLESS = "extraArgs={--log-level=warn}"


@pytest.fixture
def kubernetes():
    (kubernetes := Kubernetes()).install()
    return kubernetes


def update(kubernetes):
    code, said = kubernetes.update_racks("--timeout=120")
    assert code == 0, said


def test_a_session_outlasts_an_update_and_a_second_installation(kubernetes):
    cluster = kubernetes.api("GET", f"{NAMESPACE}/configmaps/keep-id")["data"]["id"]
    seeds = f"{cluster}@192.0.2.1:7700,192.0.2.2:7700"
    shardkeep.connect(seeds).create("s").append(b"kept", critical=True)
    kubernetes.helm("upgrade", HARMLESS)
    update(kubernetes)
    must("helm", "uninstall", "keep", "--namespace=ns")
    until(lambda: not kubernetes.api("GET", f"{NAMESPACE}/pods")["items"], 120)
    kubernetes.install()
    assert shardkeep.connect(seeds).open("s").read(0) == b"kept"


@pytest.mark.parametrize("mistake", [TOO_MUCH, A_WRONG_FLAG], ids=["no_room", "wrong_flag"])
def test_a_bad_update_can_be_rolled_back(kubernetes, mistake):
    kubernetes.helm("upgrade", mistake)
    assert kubernetes.update_racks("--timeout=15")[0] != 0
    must("helm", "rollback", "keep", "--namespace=ns")
    update(kubernetes)


def test_a_bad_update_stops_at_its_first_rack_beside_a_dead_machine(kubernetes):
    kubernetes.lose("m6")
    kubernetes.helm("upgrade", TOO_MUCH)
    _, said = kubernetes.update_racks("--timeout=40", "--ignore=m6")
    assert said.count("replacing") == 1, said


def test_a_pod_that_waits_for_room_does_not_take_a_nodes_place(kubernetes):
    container = {"name": "c", "image": "i", "resources": {"requests": {"cpu": "7"}}}
    pod = {"metadata": {"name": "waiting"}, "spec": {"containers": [container]}}
    kubernetes.api("POST", f"{NAMESPACE}/pods", pod)
    kubernetes.helm("upgrade", HARMLESS)
    update(kubernetes)
