"""A real kube-apiserver, controller manager and scheduler, with six machines and no kubelet."""

import json
import os
import secrets
import ssl
import subprocess
import tempfile
import urllib.request
from pathlib import Path

from isolation import require_namespaces
from kubelets import API_HOST, Kubelets, address_of
from rig import ROOT, until

RACK = "example.com/rack"
MACHINES = [f"m{i}" for i in range(1, 7)]
HELM = ROOT / "packaging/helm"


def run(*words):
    done = subprocess.run(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    return done.returncode, done.stdout


def must(*words):
    code, said = run(*words)
    assert code == 0, said


class Kubernetes:
    """Its processes end with the test's namespaces."""

    def __init__(self):
        require_namespaces()
        self.dir, self.token = Path(tempfile.mkdtemp(dir="/dev/shm")), secrets.token_hex(16)
        for address in API_HOST, *map(address_of, MACHINES):
            must("ip", "addr", "add", f"{address}/32", "dev", "lo")
        for port in 2379, 2479:  # Kubernetes's own, and shardkeep's.
            self._start_etcd(port)
        self._start_api_server()
        common = f"--kubeconfig={self.dir}/config", "--leader-elect=false", "--secure-port=0"
        self.spawn(
            "kube-controller-manager",
            *common,
            f"--root-ca-file={self.dir}/apiserver.crt",
            f"--service-account-private-key-file={self.dir}/sa.key",
            "--node-monitor-grace-period=20s",
        )
        self.spawn("kube-scheduler", *common)
        for name in MACHINES:
            labels = {RACK: f"rack-{name[1]}", "kubernetes.io/hostname": name}
            self.api("POST", "/api/v1/nodes", {"metadata": {"name": name, "labels": labels}})
        labels = {"pod-security.kubernetes.io/enforce": "privileged"}
        self.api("POST", "/api/v1/namespaces", {"metadata": {"name": "ns", "labels": labels}})
        self.kubelets = Kubelets(self, MACHINES)

    def _start_etcd(self, port):
        url, peer = f"http://127.0.0.1:{port}", f"http://127.0.0.1:{port + 1}"
        self.spawn(
            "etcd",
            f"--data-dir={self.dir}/etcd-{port}",
            *(f"--listen-client-urls={url}", f"--advertise-client-urls={url}"),
            *(f"--listen-peer-urls={peer}", f"--initial-advertise-peer-urls={peer}"),
            f"--initial-cluster=default={peer}",
        )

    def _start_api_server(self):
        folder, key = self.dir, self.dir / "sa.key"
        must("openssl", "genrsa", "-out", key, "2048")
        (folder / "tokens").write_text(f"{self.token},admin,1,system:masters\n")
        self.spawn(
            "kube-apiserver",
            *("--etcd-servers=http://127.0.0.1:2379", f"--cert-dir={folder}"),
            *(f"--advertise-address={API_HOST}", f"--bind-address={API_HOST}"),
            *(f"--token-auth-file={folder}/tokens", "--authorization-mode=RBAC"),
            *(f"--service-account-key-file={key}", f"--service-account-signing-key-file={key}"),
            *("--service-account-issuer=local", "--service-cluster-ip-range=198.51.100.0/24"),
            "--allow-privileged",
        )
        cluster = {
            "server": f"https://{API_HOST}:6443",
            "certificate-authority": f"{folder}/apiserver.crt",
        }
        config = {
            "current-context": "c",
            "contexts": [{"name": "c", "context": {"cluster": "c", "user": "u"}}],
            "clusters": [{"name": "c", "cluster": cluster}],
            "users": [{"name": "u", "user": {"token": self.token}}],
        }
        (folder / "config").write_text(json.dumps({"apiVersion": "v1", "kind": "Config"} | config))
        os.environ.update(KUBECONFIG=f"{folder}/config", HOME=str(folder), no_proxy="*")
        until(lambda: self.api("GET", "/api/v1/namespaces/default"), 200)

    def spawn(self, *words):
        with (self.dir / f"{Path(words[0]).name}.log").open("a") as log:
            return subprocess.Popen(words, stdout=log, stderr=log)

    def api(self, method, path, body=None):
        kind = "strategic-merge-patch+json" if method == "PATCH" else "json"
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": f"application/{kind}"}
        data = body and json.dumps(body).encode()
        request = urllib.request.Request(f"https://{API_HOST}:6443{path}", data, headers)
        request.method = method
        context = ssl.create_default_context(cafile=self.dir / "apiserver.crt")
        return json.load(urllib.request.urlopen(request, context=context, timeout=20))

    def helm(self, verb, *settings):
        values = ["image.repository=r", "etcd={127.0.0.1:2479}", f"rackLabel={RACK}"]
        values += ["tolerance=1", "memoryMiB=32", "allowInsecure=true", *settings]
        flags = (f"--set={value}" for value in values)
        must("helm", verb, "keep", HELM / "shardkeep", "--namespace=ns", *flags)

    def update_racks(self, *flags):
        return run(HELM / "update-racks", "--namespace=ns", "keep", *flags)

    def status(self):
        return self.api("GET", "/apis/apps/v1/namespaces/ns/daemonsets/keep")["status"]

    def install(self):
        self.helm("install")
        until(lambda: self.status()["numberReady"] == len(MACHINES), 120)

    def lose(self, machine):
        self.kubelets.alive.remove(machine)
        until(lambda: self.status()["desiredNumberScheduled"] == len(self.kubelets.alive), 120)
