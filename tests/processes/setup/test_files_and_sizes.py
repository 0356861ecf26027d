"""Files as editors save them, sizes as people write them, and a name that means loopback."""

import subprocess

import pytest
from rig import PROGRAM, Site, until
from test_etcd_and_keys import run

FORMS = {
    "crlf": lambda text: text.replace(b"\n", b"\r\n"),
    "bom": lambda text: b"\xef\xbb\xbf" + text,
    "trailing_space": lambda text: text.replace(b"\n", b" \n"),
    "blank_lines": lambda text: b"\n" + text + b"\t\n\n",
    "no_last_newline": lambda text: text.rstrip(),
}


def refusal(*words):
    done = subprocess.run([PROGRAM, *words], capture_output=True, text=True, check=False)
    assert done.returncode == 2, done.stderr
    return done.stderr


@pytest.mark.parametrize("form", FORMS)
def test_token_keys_may_have_passed_through_an_editor(tmp_path, form):
    run("certs", tmp_path)
    token, keys = run("token", tmp_path, "--admin"), tmp_path / "token.keys"
    keys.write_bytes(FORMS[form](keys.read_bytes()))
    assert run("token", tmp_path, "--admin") == token


@pytest.mark.parametrize("form", FORMS)
def test_certificates_tokens_and_settings_may_have_passed_through_an_editor(tmp_path, form):
    run("certs", tmp_path)
    (tmp_path / "token").write_text(run("token", tmp_path, "--admin") + "\n")
    (tmp_path / "node.toml").write_text(f'tls = "{tmp_path}"\nzone = "z"\n')
    for path in tmp_path.iterdir():
        path.write_bytes(FORMS[form](path.read_bytes()))
    site = Site(3)
    for i in site.racks:
        site.flags[i]["config"] = tmp_path / "node.toml"
    with site:
        secrets = f"--tls={tmp_path}/ca.pem", f"--token-file={tmp_path}/token"
        assert "3 of 3 up" in site.run("status", *secrets)
    run("certs", tmp_path)


@pytest.mark.parametrize("name", ["token.keys", "token", "node.toml", "ca.pem"])
def test_a_file_in_utf_16_is_refused_as_such(tmp_path, name):
    run("certs", tmp_path)
    path = tmp_path / name
    path.write_text(path.read_text() if path.exists() else "zone = 'z'", encoding="utf-16")
    words = {
        "token.keys": ["token", tmp_path, "--admin"],
        "token": ["ls", f"--token-file={path}"],
        "node.toml": ["node", f"--config={path}"],
        "ca.pem": ["ls", "--seeds=0123456789abcdef@127.0.0.1:1", f"--tls={path}"],
    }[name]
    assert f"{path} is in UTF-16" in refusal(*words)


@pytest.mark.parametrize(("text", "size"), [("20.5MiB", 20.5 * 2**20), ("0.0201 GiB", 21582211)])
def test_a_size_is_a_decimal_number(text, size):
    with Site(racks=3) as site:
        site.launch(3, memory=text)
        assert site.is_ready(3, 30), site.log(3)
        assert site.arena(3).stat().st_size == size


def test_a_size_has_any_usual_unit_and_is_refused_if_it_is_ambiguous(tmp_path):
    run("certs", tmp_path)
    token = "token", tmp_path, "--tenant=t"
    sizes = {"1.5GiB": 3 << 29, "1.5 gi": 3 << 29, "1.1GB": 1_100_000_000, ".5k": 500, "7B": 7}
    sizes |= {" 2 MiB ": 2 << 20, "4096": 4096, "999999999999999999": 10**18 - 1}
    assert {text: int(run(*token, f"--quota={text}").split(".")[2]) for text in sizes} == sizes
    for text in ("1,5GiB", "1,500MB", "1.5", "-1GiB", "GiB", "1.5.2GiB", "2Gbit", "20EiB", "1iB"):
        assert text in refusal(*token, f"--quota={text}")


def test_a_node_does_not_start_if_its_name_would_make_it_listen_on_loopback(tmp_path):
    """Debian's /etc/hosts gives a machine's own name 127.0.1.1. Others get its real address."""
    with Site(racks=3) as site:  # This needs namespaces, so what follows is the test's alone.
        (tmp_path / "hosts").write_text("127.0.0.1 localhost\n127.0.1.1 host3\n")
        subprocess.run(["mount", "--bind", tmp_path / "hosts", "/etc/hosts"], check=True)
        named = f"host3:{site.port + 13}"
        site.launch(3, "--allow-insecure", listen=named)
        assert not site.is_ready(3, 20)
        assert "127.0.1.1, which is loopback" in site.log(3)
        site.launch(3, "--allow-insecure", listen=f"0.0.0.0:{site.port + 13}", advertise=named)
        assert site.is_ready(3, 30)
        site.launch(4, listen=f"localhost:{site.port + 14}")
        assert site.is_ready(4, 30)


@pytest.mark.takes(20)
def test_status_names_a_node_that_was_left_listening_on_loopback():
    with Site(racks=3) as site:
        subprocess.run(["ip", "address", "add", "10.77.0.1/24", "dev", "lo"], check=True)
        site.launch(3, "--allow-insecure", listen=f"10.77.0.1:{site.port + 13}")
        assert site.is_ready(3, 30)
        assert site.report()["alarms"] == []
        # As on any other machine, where nothing has that port.
        site.kill(0)
        until(lambda: "node-0: its address is loopback" in site.status())
