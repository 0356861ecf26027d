"""update-racks and the real kubectl, on pods that are only modelled."""

import pytest
from fake_kubernetes import Kubernetes

MACHINES = {f"{rack}{number}": {"rack": rack} for rack in "ab" for number in (1, 2)}


def daemonset(image):
    container = {"image": image, "ports": [{"name": "http", "containerPort": 7701}]}
    metadata = {"name": "keep", "namespace": "ns", "annotations": {"shardkeep/rack-label": "rack"}}
    spec = {
        "selector": {"matchLabels": {"app": "keep"}},
        "template": {"spec": {"containers": [container]}},
    }
    return {"apiVersion": "apps/v1", "kind": "DaemonSet", "metadata": metadata, "spec": spec}


class ModelPod:
    """The image "broken" never serves. "isolated" serves, but no other node can reach it."""

    def __init__(self, image, kubernetes):
        self.image, self.kubernetes = image, kubernetes

    def is_ready(self):
        return self.image not in ("broken", "isolated")

    def fetch(self, _port, path):
        if self.image == "broken":
            return ""
        if path == "/metrics":
            return "shardkeep_ready 1\n"
        return "" if path.removeprefix("/ok-to-stop/") in self.kubernetes.needed_racks else "ok\n"

    def stop(self):
        pass


@pytest.fixture
def kubernetes(tmp_path):
    fake = Kubernetes(
        tmp_path, MACHINES, lambda _, spec: ModelPod(spec["containers"][0]["image"], fake)
    )
    fake.needed_racks = set()  # Those that hold a session which is not whole.
    fake.apply(daemonset("old"))
    fake.step()
    assert fake.step()
    fake.down_together.clear()
    yield fake
    fake.close()


def images(kubernetes):
    return [kubernetes.pods[machine].process.image for machine in MACHINES]


def outages(kubernetes):
    return {"".join(sorted(down)) for down in kubernetes.down_together if down}


def test_racks_are_replaced_one_at_a_time_and_each_once(kubernetes):
    kubernetes.apply(daemonset("new"))
    done = kubernetes.update_racks()
    assert (done.returncode, done.stdout.count("replacing")) == (0, 2), done.stderr
    assert (images(kubernetes), outages(kubernetes)) == (["new"] * 4, {"a1a2", "b1b2"})


def update_until_stuck(kubernetes, image):
    """Returns the last error. With a timeout of 0, each run ends at the first state it must await."""
    kubernetes.apply(daemonset(image))
    return [kubernetes.update_racks("--timeout=0") for _ in range(6)][-1].stderr


def test_a_broken_update_stops_at_its_first_rack_and_can_be_rolled_back(kubernetes):
    assert "2 pods are not ready" in update_until_stuck(kubernetes, "broken")
    assert images(kubernetes) == ["broken", "broken", "old", "old"]

    kubernetes.needed_racks = {"a"}
    kubernetes.apply(daemonset("good"))
    done = kubernetes.update_racks()
    assert done.returncode == 0, done.stderr
    assert (images(kubernetes), outages(kubernetes)) == (["good"] * 4, {"a1a2", "b1b2"})


def test_an_update_stops_at_a_rack_that_serves_but_that_the_others_cannot_reach(kubernetes):
    assert "2 pods are not ready" in update_until_stuck(kubernetes, "isolated")
    assert images(kubernetes) == ["isolated", "isolated", "old", "old"]
    kubernetes.needed_racks = {"a"}
    assert "not safe to stop a" in update_until_stuck(kubernetes, "good")


def test_a_rack_whose_pods_are_ready_stays_up_while_sessions_need_it(kubernetes):
    kubernetes.needed_racks = {"b"}
    assert "not safe to stop b" in update_until_stuck(kubernetes, "new")
    assert images(kubernetes) == ["new", "new", "old", "old"]


def test_pods_that_are_unready_in_two_racks_hold_it_up_unless_they_are_ignored(kubernetes):
    for machine in ("a1", "b1"):
        kubernetes.pods[machine].process.image = "broken"
    kubernetes.apply(daemonset("new"))
    assert "not ready, on b1" in kubernetes.update_racks("--timeout=0").stderr
    assert images(kubernetes) == ["broken", "old", "broken", "old"]
    assert kubernetes.update_racks("--ignore=b1").returncode == 0
    assert images(kubernetes) == ["new", "new", "broken", "new"]
