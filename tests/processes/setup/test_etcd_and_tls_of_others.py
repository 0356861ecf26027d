"""An etcd, an authority and an OpenSSL policy that the operator's company provides."""

import os
import socket
import ssl
import subprocess
import time

import pytest
import shardkeep
from rig import ROOT, until
from test_etcd_and_keys import Bare, run


def sh(script, folder):
    done = subprocess.run(["bash", "-ec", script], cwd=folder, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    return done.stdout


class Secure(Bare):
    def __enter__(self):
        super().__enter__()
        self.tls = self.dir / "tls"
        run("certs", self.tls, "--etcd-hosts=127.0.0.1,localhost")
        return self

    def start_etcd(self, *flags):
        files = {"cert": "etcd.pem", "key": "etcd.key", "trusted-ca": "ca.pem"}
        flags += tuple(f"--{flag}-file={self.tls / name}" for flag, name in files.items())
        self.start_member(1, [1], "--client-cert-auth", *flags, scheme="https")
        self.configure([f"https://127.0.0.1:{self.port}"])
        until(lambda: socket.create_connection(("127.0.0.1", self.port)))
        self.etcdctl("get nothing")

    def etcdctl(self, words, identity="node"):
        keys = f"--cacert=ca.pem --cert={identity}.pem --key={identity}.key"
        return sh(f"etcdctl --endpoints=https://127.0.0.1:{self.port} {keys} {words}", self.tls)

    def start_nodes(self):
        self.start(*self.racks, switches=[f"--tls={self.tls}"])

    def connect(self, timeout=10):
        token = run("token", self.tls, "--admin")
        return shardkeep.connect(self.seeds, tls=self.tls, token=token, timeout=timeout)

    def status(self):
        os.environ.update(
            SHARDKEEP_TLS=str(self.tls), SHARDKEEP_TOKEN=run("token", self.tls, "--admin")
        )
        return super().status()

    def admit_only_the_nodes(self, role):
        """etcd takes a certificate's common name for the user."""
        subject = sh("openssl x509 -in node.pem -noout -subject", self.tls)
        user = subject.rpartition("=")[2].strip()
        for words in (
            "user add root --no-password",
            "user grant-role root root",
            "role add own",
            "role grant-permission own --prefix readwrite shardkeep",
            f"user add '{user}' --no-password",
            f"user grant-role '{user}' {role}",
            "auth enable",
        ):
            self.etcdctl(words)


@pytest.mark.parametrize("role", ["own", "root"], ids=["its_own_keys", "control"])
def test_an_operator_hears_of_it_if_etcd_refuses_to_compact(role):
    """etcd 3.7 refuses a user who is not root. Up to 3.6.4 at least, it compacts for anyone."""
    with Secure(racks=3) as site:
        site.start_etcd("--quota-backend-bytes=1000000")
        site.admit_only_the_nodes(role)
        site.start_nodes()
        client = site.connect()
        with pytest.raises(shardkeep.Error):
            for _ in range(20_000):
                client.create("x" * 250).close()
                client.delete("x" * 250)
        time.sleep(10)
        try:
            site.etcdctl("get shardkeep --rev=2")
        except AssertionError as refusal:
            assert "compacted" in str(refusal)
            return
        told = site.status() + "".join(map(site.log, site.racks))
        assert "permission denied" in told, told


def test_the_nodes_are_still_the_same_user_of_etcd_after_a_renewal():
    with Secure(racks=3) as site:
        site.start_etcd()
        site.admit_only_the_nodes("root")
        site.start_nodes()
        site.connect().create("s").append(b"x")
        run("certs", site.tls)
        site.connect().resume("s")  # Nothing shows while the old connections last.
        time.sleep(3)
        site.stop("e1")
        site._spawn("e1", *site.processes["e1"].args)
        time.sleep(5)
        print(site.status())
        assert site.connect().resume("s").read(0) == b"x"


def test_a_renewal_keeps_a_name_that_the_certificate_has_from_elsewhere(tmp_path):
    run("certs", tmp_path)
    request = "req -x509 -new -key node.key -CA ca.pem -CAkey ca.key -out node.pem"
    sh(f"openssl {request} -subj '/O=acme/CN=shardkeep node 1a2b3c4d'", tmp_path)
    before = sh("openssl x509 -in node.pem -noout -subject -serial", tmp_path).splitlines()
    run("certs", tmp_path)
    after = sh("openssl x509 -in node.pem -noout -subject -serial", tmp_path).splitlines()
    assert (after[0] == before[0], after[1] == before[1]) == (True, False)


@pytest.mark.parametrize("cause", ["permission", "certificate"])
@pytest.mark.takes(30)
def test_status_says_why_etcd_cannot_be_used_and_does_not_blame_its_quorum(cause):
    with Secure(racks=3) as site:
        site.start_etcd()
        site.admit_only_the_nodes("root")
        site.start_nodes()
        if cause == "permission":
            site.etcdctl("user revoke-role 'shardkeep node' root")
            told = "permission denied"
        else:
            run("certs", site.tls, "--etcd-hosts=elsewhere.example")
            site.stop("e1")
            site._spawn("e1", *site.processes["e1"].args)
            told = "IP address mismatch"
        status = until(lambda: told in (shown := site.status()) and shown, 60)
        assert "quorum" not in status
        until(lambda: any(told in site.log(i) for i in site.racks))


@pytest.mark.parametrize(("host", "name"), [("localhost", "localhost"), ("127.0.0.1", None)])
def test_a_node_tells_etcds_proxy_which_name_it_wants(host, name):
    """A proxy that passes TLS through chooses its backend by that name."""
    with Secure(racks=3) as site, socket.create_server(("127.0.0.1", site.port)) as proxy:
        names, context = [], ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(site.tls / "etcd.pem", site.tls / "etcd.key")
        context.sni_callback = lambda _, sent, __: names.append(sent)
        site.configure([f"https://{host}:{site.port}"])
        site.launch(0, f"--tls={site.tls}", "--cluster-id=0123456789abcdef")
        proxy.settimeout(30)
        context.wrap_socket(proxy.accept()[0], server_side=True)
        assert names == [name]


COMPANY = """
make() {
  openssl req -x509 -newkey rsa:2048 -nodes -days 9 -keyout $1.key -out $1.crt -subj /CN=$1 "${@:2}"
}
leaf() {
  make $1 -CA issuer.crt -CAkey issuer.key -addext basicConstraints=CA:FALSE -addext subjectAltName=$2
  cat $1.crt issuer.crt > $1.pem
}
make root; make issuer -CA root.crt -CAkey root.key
leaf node DNS:node.shardkeep.internal; leaf etcd IP:127.0.0.1
"""


@pytest.mark.parametrize("trusted", ["issuer", "root"], ids=["intermediate", "control"])
def test_a_clusters_own_authority_may_be_an_intermediate_of_the_companys(trusted):
    """Trusting the root would make anyone a node whom any other of its intermediates names so."""
    with Secure(racks=3) as site:
        sh(f"{COMPANY} cp {trusted}.crt ca.pem", site.tls)
        site.start_etcd()  # etcd and etcdctl accept these files.
        for i in site.racks:
            site.launch(i, f"--tls={site.tls}")
        assert all(site.is_ready(i, 20) for i in site.racks), site.log(0)
        site.connect().create("s").append(b"x")


def test_trusting_an_intermediate_does_not_admit_those_of_another():
    with Secure(racks=3) as site:
        sh(f"{COMPANY} cp issuer.crt ca.pem", site.tls)
        site.start_etcd()
        site.start_nodes()
        other = "make issuer -CA root.crt -CAkey root.key; leaf node DNS:node.shardkeep.internal"
        functions = COMPANY.partition("make root;")[0]
        sh(f"cp -r tls other; cd other; {functions} {other}", site.dir)
        site.launch(3, f"--tls={site.dir}/other", "--cluster-id=0123456789abcdef")
        until(lambda: "listens" in site.log(3))
        token = run("token", site.tls, "--admin")
        with pytest.raises(shardkeep.Unavailable, match="certificate"):
            shardkeep.connect(site.address(3), tls=site.tls, token=token, timeout=3).create("s")


POLICIES = {
    "level_3": "CipherString = DEFAULT@SECLEVEL=3",
    "only_aes_256": "Ciphersuites = TLS_AES_256_GCM_SHA384\nGroups = P-384",
    "padding": "RecordPadding = 512",
    "level_5": "CipherString = DEFAULT@SECLEVEL=5",
    "not_1_3": "Protocol = -TLSv1.3",
    "only_rsa_clients": "ClientSignatureAlgorithms = rsa_pss_rsae_sha256",
    "ktls": "Options = KTLS",
    "no_tickets": "Options = -SessionTicket",
    "at_most_1_2": "MaxProtocol = TLSv1.2",
    "only_rsa": "SignatureAlgorithms = RSA+SHA256:rsa_pss_rsae_sha256",
}


@pytest.mark.parametrize("policy", POLICIES)
def test_the_hosts_openssl_configuration_does_not_matter(policy, monkeypatch):
    """docs/operating/security.md says so."""
    with Secure(racks=3) as site:
        site.start_etcd()
        head = "openssl_conf = a\n[a]\nssl_conf = b\n[b]\nsystem_default = c\n[c]\n"
        (site.dir / "openssl.cnf").write_text(head + POLICIES[policy] + "\n")
        monkeypatch.setenv("OPENSSL_CONF", str(site.dir / "openssl.cnf"))
        for i in site.racks:
            site.launch(i, f"--tls={site.tls}")
        assert all(site.is_ready(i, 20) for i in site.racks), site.log(0)
        site.status()
        site.run("put", "s", "README.md")
        assert site.run("get", "s") == (ROOT / "README.md").read_text()
