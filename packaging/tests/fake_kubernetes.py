"""As much of Kubernetes as the chart needs: an API server, and the controller of one DaemonSet.

The controller takes one step whenever the DaemonSet is read, so update-racks sees every state that
a pod goes through. The caller supplies the pods' processes, as a model or as real containers.
"""

import itertools
import json
import os
import re
import ssl
import subprocess
import sys
import threading
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

UPDATE_RACKS = Path(__file__).resolve().parents[1] / "helm/update-racks"
TOKEN = "token-of-the-test"


def resources(version, *kinds):
    listed = [
        {"name": f"{kind.lower()}s", "singularName": kind.lower(), "kind": kind}
        | {"namespaced": kind != "Node", "verbs": ["get", "list", "delete"]}
        for kind in kinds
    ]
    return {"kind": "APIResourceList", "groupVersion": version, "resources": listed}


APPS = {"groupVersion": "apps/v1", "version": "v1"}
DISCOVERY = {
    "/api": {"kind": "APIVersions", "versions": ["v1"]},
    "/apis": {"kind": "APIGroupList", "groups": [{"name": "apps", "versions": [APPS]}]},
    "/api/v1": resources("v1", "Node", "Pod"),
    "/apis/apps/v1": resources("apps/v1", "DaemonSet", "ControllerRevision"),
}


def list_of(version, kind, items):
    items = [{"apiVersion": version, "kind": kind} | item for item in items]
    return {"apiVersion": version, "kind": f"{kind}List", "items": items}


@dataclass
class Pod:
    name: str
    revision: int
    spec: dict
    process: object  # It has is_ready(), fetch(port, path) and stop().
    deleted: bool = False
    stopped: bool = False
    ready: bool = False


class Kubernetes:
    def __init__(self, folder, machines, start_pod):
        """`machines` has the labels of each name. `start_pod` gets a name and a pod's spec."""
        self.folder, self.machines, self.start_pod = folder, machines, start_pod
        self.revisions = []  # Every DaemonSet that has been applied.
        self.pods = {}  # By machine.
        self.down_together = []  # For each step, the machines without a ready pod.
        self.serials = itertools.count()
        self.lock = threading.Lock()
        self.server = self.serve()

    def apply(self, daemonset):
        self.revisions.append(daemonset)

    def step(self):
        """Returns whether all machines have a ready pod."""
        with self.lock:
            for machine in self.machines:
                pod = self.pods.get(machine)
                if pod is None:
                    spec = self.revisions[-1]["spec"]["template"]["spec"]
                    process = self.start_pod(machine, spec)
                    name = f"pod-{next(self.serials)}"
                    self.pods[machine] = Pod(name, len(self.revisions), spec, process)
                elif pod.stopped:
                    del self.pods[machine]
                elif pod.deleted:  # Its status is stale for a while, and still says ready.
                    pod.process.stop()
                    pod.stopped = True
                else:
                    pod.ready = pod.process.is_ready()
            up = {machine for machine, pod in self.pods.items() if pod.ready and not pod.deleted}
            self.down_together.append(self.machines.keys() - up)
            return not self.down_together[-1]

    def update_racks(self, *flags):
        metadata = self.revisions[-1]["metadata"]
        command = [UPDATE_RACKS, "--namespace", metadata["namespace"], metadata["name"], *flags]
        path = f"{Path(sys.executable).parent}:{os.environ['PATH']}"
        env = {"PATH": path, "HOME": self.folder, "KUBECONFIG": self.folder / "kubeconfig"}
        return subprocess.run(command, env=env, capture_output=True, text=True, timeout=600)

    def get(self, url):
        if found := re.search(r"/pods/(.+):(\d+)/proxy(/.*)", url):
            if page := self.pod_named(found[1]).process.fetch(int(found[2]), found[3]):
                return page
            raise KeyError(url)
        path = url.split("?")[0]
        if found := re.fullmatch(r"/api/v1/nodes/(.+)", path):
            return {"metadata": {"labels": self.machines[found[1]]}}
        if path == "/api/v1/nodes":
            metadata = ({"name": name, "labels": labels} for name, labels in self.machines.items())
            return list_of("v1", "Node", [{"metadata": each} for each in metadata])
        if path.endswith(f"/daemonsets/{self.revisions[-1]['metadata']['name']}"):
            self.step()
            generation = len(self.revisions)
            status = {
                "observedGeneration": generation,
                "desiredNumberScheduled": len(self.machines),
                "numberMisscheduled": 0,
            }
            metadata = self.revisions[-1]["metadata"] | {"generation": generation}
            return self.revisions[-1] | {"metadata": metadata, "status": status}
        if path.endswith("/controllerrevisions"):
            numbers = range(1, len(self.revisions) + 1)
            items = [{"metadata": metadata_of(f"r{n}", n), "revision": n} for n in numbers]
            return list_of("apps/v1", "ControllerRevision", items)
        if path.endswith("/pods"):
            return list_of("v1", "Pod", [describe(*each) for each in self.pods.items()])
        return DISCOVERY[path]

    def delete(self, url):
        self.pod_named(url.split("?")[0].split("/pods/")[1]).deleted = True
        return {"apiVersion": "v1", "kind": "Status", "status": "Success"}

    def pod_named(self, name):
        return {pod.name: pod for pod in self.pods.values()}[name]

    def serve(self):
        certificate, key = self.folder / "ca.crt", self.folder / "api.key"
        request = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=api"
        names = ["-addext", "subjectAltName=IP:127.0.0.1", "-out", certificate, "-keyout", key]
        subprocess.run([*request.split(), *names], check=True, capture_output=True)
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(certificate, key)
        server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        server.socket = tls.wrap_socket(server.socket, server_side=True)
        server.kubernetes = self
        threading.Thread(target=server.serve_forever, daemon=True).start()
        address = f"https://127.0.0.1:{server.server_port}"
        cluster = {"server": address, "certificate-authority": str(certificate)}
        config = {
            "clusters": [{"name": "test", "cluster": cluster}],
            "users": [{"name": "test", "user": {"token": TOKEN}}],
            "contexts": [{"name": "test", "context": {"cluster": "test", "user": "test"}}],
            "current-context": "test",
        }
        (self.folder / "kubeconfig").write_text(json.dumps(config))
        return server

    def close(self):
        self.server.shutdown()
        for pod in self.pods.values():
            pod.process.stop()


def metadata_of(name, revision):
    return {"name": name, "labels": {"controller-revision-hash": f"hash{revision}"}}


def describe(machine, pod):
    deletion = {"deletionTimestamp": "2000-01-01T00:00:00Z"} if pod.deleted else {}
    return {
        "metadata": metadata_of(pod.name, pod.revision) | deletion,
        "spec": pod.spec | {"nodeName": machine},
        "status": {"conditions": [{"type": "Ready", "status": str(pod.ready)}]},
    }


class Handler(BaseHTTPRequestHandler):
    def do_GET(self):
        self.answer(self.server.kubernetes.get)

    def do_DELETE(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        self.answer(self.server.kubernetes.delete)

    def answer(self, method):
        if self.headers["Authorization"] != f"Bearer {TOKEN}":
            return self.send_error(401)
        try:
            body = method(self.path)
        except KeyError:
            return self.send_error(404)
        body = (body if isinstance(body, str) else json.dumps(body)).encode()
        self.send_response(200)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass
