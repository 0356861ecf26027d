"""A hub of models on loopback, and what a download from one leaves in the machine's cache."""

import hashlib
import json
import re
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import unquote, urlsplit

_ABOUT = re.compile(r"/api/models/([^/]+/[^/]+)(?:/(revision|tree)/([^/]+))?/?")
_FILE = re.compile(r"/([^/]+/[^/]+)/(resolve)/([^/]+)/(.+)")


def download(cache, name, weights, branch="main"):
    """Returns the folder of the commit, which follows from the `weights`."""
    commit = hashlib.sha1(weights.encode()).hexdigest()
    repository = cache / f"models--{name.replace('/', '--')}"
    (repository / "refs").mkdir(parents=True, exist_ok=True)
    (repository / "refs" / branch).write_text(commit)
    if not (snapshot := repository / "snapshots" / commit).exists():
        snapshot.mkdir(parents=True)
        (snapshot / "model.safetensors").write_text(weights)
    return snapshot


class Hub(ThreadingHTTPServer):
    """It answers the calls that `huggingface_hub` makes for a download."""

    def __init__(self):
        super().__init__(("127.0.0.1", 0), _Call)
        self.commits, self.heads = {}, {}
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def __exit__(self, *exception):
        self.shutdown()
        self.server_close()

    def environment(self, home):
        """For a machine that keeps its downloads in `home`."""
        endpoint = f"http://127.0.0.1:{self.server_port}"
        return {"HF_ENDPOINT": endpoint, "HF_HOME": str(home), "HF_HUB_OFFLINE": "0"}

    def push(self, name, folder):
        files = {file.name: file.read_bytes() for file in sorted(folder.iterdir())}
        commit = self.heads[name] = hashlib.sha1(b"".join(files.values())).hexdigest()
        self.commits[commit] = files
        return commit


class _Call(BaseHTTPRequestHandler):
    def do_GET(self):
        try:
            status, (headers, body) = 200, self._answer(unquote(urlsplit(self.path).path))
        except KeyError:
            status, headers, body = 404, {"X-Error-Code": "EntryNotFound"}, b""
        self.send_response(status)
        for header in {**headers, "Content-Length": len(body)}.items():
            self.send_header(*header)
        self.end_headers()
        if self.command == "GET":
            self.wfile.write(body)

    do_HEAD = do_GET

    def log_message(self, *arguments):
        pass

    def _answer(self, path):
        if not (match := _ABOUT.fullmatch(path) or _FILE.fullmatch(path)):
            raise KeyError(path)
        name, call, revision = match.groups()[:3]
        commit = self.server.heads[name] if revision in (None, "main") else revision
        files = self.server.commits[commit]
        tags = {file: hashlib.sha1(content).hexdigest() for file, content in files.items()}
        if call == "resolve":
            return {"X-Repo-Commit": commit, "ETag": f'"{tags[match[4]]}"'}, files[match[4]]
        tree = [
            {"type": "file", "path": it, "size": len(files[it]), "oid": tags[it]} for it in files
        ]
        about = {"id": name, "sha": commit, "siblings": [{"rfilename": file} for file in files]}
        return {}, json.dumps(tree if call == "tree" else about).encode()
