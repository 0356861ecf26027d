"""Runs a pod's containers from the real image with bubblewrap, as a kubelet would. Needs root.

It follows the spec's commands, variables, volumes, users, capabilities, IPC namespace and probes.
Each machine has a loopback address and a folder of its own.
"""

import os
import re
import shutil
import signal
import subprocess
import tempfile
import urllib.request
from pathlib import Path

from fake_kubernetes import TOKEN


class SandboxedPod:
    def __init__(self, spec, machine, address, kubernetes, image, secrets):
        assert spec["hostNetwork"]
        self.spec, self.address, self.image = spec, address, image
        self.fields = {"spec.nodeName": machine, "status.hostIP": address}
        self.api_port = kubernetes.server.server_port
        self.group = spec["securityContext"]["fsGroup"]
        self.volumes = {
            volume["name"]: self.make_volume(volume, kubernetes.folder, secrets)
            for volume in spec["volumes"]
        }
        for container in spec.get("initContainers", []):
            done = subprocess.run(self.command_of(container), capture_output=True, text=True)
            if done.returncode != 0:
                raise RuntimeError(done.stderr)
        (self.container,) = spec["containers"]
        self.process = subprocess.Popen(self.command_of(self.container), start_new_session=True)

    def make_volume(self, volume, folder, secrets):
        if "hostPath" in volume:
            path = folder / self.address / volume["hostPath"]["path"].lstrip("/")
            path.mkdir(0o755, parents=True, exist_ok=True)
            if volume["hostPath"]["path"] == "/dev/shm":
                path.chmod(0o1777)
            return path
        path = Path(tempfile.mkdtemp(dir=folder))
        os.chown(path, 0, self.group)
        path.chmod(0o2777)
        if "projected" in volume:
            (path / "token").write_text(TOKEN)
            shutil.copy(folder / "ca.crt", path)
        if secret := volume.get("secret"):
            for item in secret["items"]:
                shutil.copy(secrets[secret["secretName"]] / item["key"], path / item["path"])
                (path / item["path"]).chmod(secret["defaultMode"])
        return path

    def command_of(self, container):
        security = container["securityContext"]
        assert security["readOnlyRootFilesystem"] and security["capabilities"]["drop"] == ["ALL"]
        words = ["bwrap", "--ro-bind", self.image, "/", "--dev", "/dev", "--proc", "/proc"]
        words += ["--cap-add", "ALL", "--clearenv"]
        words += [] if self.spec.get("hostIPC") else ["--unshare-ipc"]
        for mount in container["volumeMounts"]:
            (self.image / mount["mountPath"].lstrip("/")).mkdir(parents=True, exist_ok=True)
            kind = "--ro-bind" if mount.get("readOnly") else "--bind"
            words += [kind, self.volumes[mount["name"]], mount["mountPath"]]

        env = {"PATH": "/usr/sbin:/usr/bin", "KUBERNETES_SERVICE_HOST": "127.0.0.1"}
        env["KUBERNETES_SERVICE_PORT"] = self.api_port
        for each in container.get("env", []):
            field = each.get("valueFrom", {}).get("fieldRef", {}).get("fieldPath")
            env[each["name"]] = self.fields[field] if field else each["value"]
        words += [word for pair in env.items() for word in ("--setenv", *pair)]

        kept = "".join(f",+{name.lower()}" for name in security["capabilities"].get("add", []))
        words += ["setpriv", "--no-new-privs", "--inh-caps=-all", f"--bounding-set=-all{kept}"]
        words += ["--reuid", security["runAsUser"], "--regid", security["runAsGroup"]]
        words += ["--groups", self.group]
        for word in container.get("command", ["shardkeep"]) + container.get("args", []):
            expand = lambda found: env.get(found[1], found[0]) if found[1] else "$"
            words.append(re.sub(r"\$\$|\$\((\w+)\)", expand, word))
        return list(map(str, words))

    def fetch(self, port, path):
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            with direct.open(f"http://{self.address}:{port}{path}", timeout=30) as answer:
                return answer.read().decode()
        except OSError:
            return ""

    def is_ready(self):
        assert self.process.poll() is None
        ports = {port["name"]: port["containerPort"] for port in self.container["ports"]}
        probes = (self.container[f"{kind}Probe"] for kind in ("startup", "liveness", "readiness"))
        return all(self.fetch(ports[p["httpGet"]["port"]], p["httpGet"]["path"]) for p in probes)

    def stop(self, how=signal.SIGTERM):
        """Signals the node, which is the only child of bubblewrap."""
        if self.process.poll() is None:
            pid = self.process.pid
            os.kill(int(Path(f"/proc/{pid}/task/{pid}/children").read_text()), how)
            self.process.wait(60)
