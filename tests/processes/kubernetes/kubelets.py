"""One thread stands in for all kubelets. It runs each pod's commands as plain processes."""

import os
import re
import subprocess
import threading
import time
import urllib.request
from contextlib import suppress

from rig import PROGRAM

API_HOST = "192.0.2.100"
NAMESPACE = "/api/v1/namespaces/ns"


def address_of(machine):
    return f"192.0.2.{machine[1:]}"


class Kubelets:
    def __init__(self, kubernetes, machines):
        self.kubernetes, self.api, self.alive = kubernetes, kubernetes.api, list(machines)
        self.processes = {}  # By the pod's id.
        threading.Thread(target=self._run, daemon=True).start()

    def _run(self):
        while True:
            with suppress(OSError):
                for machine in self.alive[:]:
                    self._beat(machine)
                for pod in self.api("GET", f"{NAMESPACE}/pods")["items"]:
                    if (machine := pod["spec"].get("nodeName")) in self.alive:
                        self._tend(pod, machine)
                    elif process := self.processes.get(pod["metadata"]["uid"]):
                        process.kill()
            time.sleep(0.3)

    def _beat(self, machine):
        room = {"cpu": "8", "memory": "16Gi", "pods": "110"}
        now = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
        status = {
            "capacity": room,
            "allocatable": room,
            "addresses": [{"type": "InternalIP", "address": address_of(machine)}],
            "conditions": [{"type": "Ready", "status": "True", "lastHeartbeatTime": now}],
        }
        self.api("PATCH", f"/api/v1/nodes/{machine}/status", {"status": status})

    def _tend(self, pod, machine):
        metadata, address = pod["metadata"], address_of(machine)
        path, process = f"{NAMESPACE}/pods/{metadata['name']}", self.processes.get(metadata["uid"])
        if "deletionTimestamp" in metadata:
            if process:
                process.terminate()
                process.wait()
            self.api("DELETE", f"{path}?gracePeriodSeconds=0")
            return
        if not process:
            process = self.processes[metadata["uid"]] = self._start(pod["spec"], machine)
        is_ready, code = False, process.poll()
        with suppress(OSError):
            is_ready = bool(urllib.request.urlopen(f"http://{address}:7701/readyz", timeout=2))
        has_ended = code is not None and pod["spec"]["restartPolicy"] == "Never"
        status = {
            "phase": "Running" if not has_ended else "Failed" if code else "Succeeded",
            "hostIP": address,
            "podIP": address,
            "podIPs": [{"ip": address}],
            "conditions": [{"type": "Ready", "status": str(is_ready and code is None)}],
        }
        if pod["status"]["phase"] not in ("Failed", "Succeeded"):
            self.api("PATCH", f"{path}/status", {"status": status})

    def _start(self, spec, machine):
        home = self.kubernetes.dir / machine
        for folder in "api", "config", "var/lib/shardkeep":
            (home / folder).mkdir(parents=True, exist_ok=True)

        def at_home(words):
            mounts = r"(?=/config/|/var/lib/shardkeep)|(?<=[ <])(?=/api/)"
            return [re.sub(mounts, str(home), word.replace("$$", "$")) for word in words]

        for first in spec.get("initContainers", ()):
            account = f"{NAMESPACE}/serviceaccounts/{spec['serviceAccountName']}"
            token = self.api("POST", f"{account}/token", {"spec": {}})["status"]["token"]
            authority = self.api("GET", f"{NAMESPACE}/configmaps/kube-root-ca.crt")["data"]
            (home / "api/token").write_text(token)
            (home / "api/ca.crt").write_text(authority["ca.crt"])
            variables = {each["name"]: each.get("value", "") for each in first["env"]}
            variables |= {"MACHINE": machine, "HOST_IP": address_of(machine)}
            variables |= {"KUBERNETES_SERVICE_HOST": API_HOST, "KUBERNETES_SERVICE_PORT": "6443"}
            subprocess.run(at_home(first["command"]), env=os.environ | variables, check=True)
        if not (words := at_home(spec["containers"][0].get("args", ()))):
            return self.kubernetes.spawn("sleep", "1000")
        arena = [f"--arena={home}/arena"] if words[0] == "node" else []
        return self.kubernetes.spawn(PROGRAM, *words, *arena)
