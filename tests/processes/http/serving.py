"""Runs `shardkeep serve`, and holds each of its answers against the OpenAPI file."""

import http.client
import json
import re
import socket
import subprocess
from dataclasses import dataclass
from urllib.parse import quote, urlencode

import jsonschema
import yaml
from rig import PROGRAM, ROOT

SPEC = yaml.safe_load((ROOT / "docs/reference/openapi.yaml").read_text())
GENERATION = "Shardkeep-Generation"


def resolved(part):
    if "$ref" not in part:
        return part
    _, _, kind, name = part["$ref"].split("/")
    return SPEC["components"][kind][name]


def conform(value, schema):
    jsonschema.Draft202012Validator(schema | {"components": SPEC["components"]}).validate(value)


@dataclass
class Answer:
    status: int
    headers: http.client.HTTPMessage
    body: bytes

    @property
    def lines(self):
        return [json.loads(line) for line in self.body.split(b"\n") if line]

    @property
    def json(self):
        return json.loads(self.body)

    @property
    def generation(self):
        return self.headers[GENERATION]

    @property
    def outcome(self):
        return self.status if self.status < 300 else (self.status, self.json["error"])


def check_answer(method, path, answer):
    described = {"$ref": "#/components/responses/Error"}
    if answer.status < 300:
        (item,) = (
            item
            for pattern, item in SPEC["paths"].items()
            if re.fullmatch(re.sub("{.*?}", "[^/]+", pattern), path)
        )
        described = item[method.lower()]["responses"][str(answer.status)]
    described = resolved(described)
    for name, header in described.get("headers", {}).items():
        if header.get("required") or name in answer.headers:
            conform(answer.headers[name], header["schema"])
    if schema := described["content"][answer.headers["Content-Type"]].get("schema"):
        for line in answer.lines:
            conform(line, schema)


def frame(data, **fields):
    return json.dumps({"size": len(data), **fields}).encode() + b"\n" + data


def frames_in(body):
    frames = []
    while body:
        line, _, body = body.partition(b"\n")
        conform(block := json.loads(line), {"$ref": "#/components/schemas/Block"})
        frames.append((block, body[: block["size"]]))
        body = body[block["size"] :]
    return frames


def path_of(name, rest=""):
    return f"/v1/sessions/{quote(name, safe='')}{rest}"


class Server:
    def __init__(self, site, *flags, listen=None):
        self.site, self.flags, self.listen = site, flags, listen or str(site.dir / "serve.sock")
        self.start()

    def start(self):
        site = self.site
        log = site.dir / "serve.log"
        flags = [f"--seeds={site.seeds}", f"--listen={self.listen}", *self.flags]
        with log.open("a") as errors:
            self.process = site.processes["serve"] = subprocess.Popen(
                [PROGRAM, "serve", *flags], stdout=subprocess.PIPE, stderr=errors, text=True
            )
        assert self.process.stdout.readline().startswith("Serving at "), log.read_text()

    def restart(self):
        self.site.kill("serve")
        self.start()

    def dial(self):
        dialled = socket.socket(socket.AF_UNIX)
        dialled.connect(self.listen)
        dialled.settimeout(120)
        return dialled

    def begin(self, method, path, body=None, generation=None, headers=None, **query):
        connection = http.client.HTTPConnection("localhost")
        connection.sock = self.dial()
        headers = (headers or {}) | ({GENERATION: generation} if generation else {})
        query = {k: str(v).lower() if isinstance(v, bool) else v for k, v in query.items()}
        connection.request(method, f"{path}?{urlencode(query, doseq=True)}", body, headers)
        return connection

    def ask(self, method, path, *rest, **named):
        connection = self.begin(method, path, *rest, **named)
        response = connection.getresponse()
        answer = Answer(response.status, response.headers, response.read())
        connection.close()
        check_answer(method, path, answer)
        return answer

    def create(self, name, **named):
        answer = self.ask("PUT", path_of(name), **named)
        assert answer.outcome == 201
        return answer.generation

    def append(self, name, generation, index, data, **named):
        return self.ask("POST", path_of(name, "/blocks"), data, generation, index=index, **named)

    def blocks(self, name, **named):
        answer = self.ask("GET", path_of(name, "/frames"), **named)
        assert answer.outcome == 200
        return [data for _, data in frames_in(answer.body)]
