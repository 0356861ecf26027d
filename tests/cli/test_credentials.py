"""`certs`, `keys` and `token`, and other flags whose mistakes must be refused."""

import pytest


def files_in(folder):
    return {file.name: file.read_bytes() for file in folder.iterdir()}


def test_certs_keeps_an_authoritys_key_whose_certificate_is_missing(shell):
    shell.run("certs", "tls")
    (shell.home / "tls/ca.pem").rename(shell.home / "tls/ca.crt")
    before = files_in(shell.home / "tls")
    assert "no ca.pem" in shell.run("certs", "tls", code=2)
    assert files_in(shell.home / "tls") == before


def test_etcds_hosts_may_have_spaces_between_them(shell):
    said = shell.run("certs", "tls", "--etcd-hosts", "one , fd00:0::1").decode()
    assert "valid for one, fd00::1." in said  # Only an address is shortened.
    assert "no host" in shell.run("certs", "tls", "--etcd-hosts", "one:2379", code=2)


@pytest.mark.parametrize(
    "words", ["keys tls --add", "keys tls --retire", "token tls --admin", "repair --pause"]
)
@pytest.mark.parametrize("value", ["false", ""])
def test_a_flag_that_chooses_the_action_cannot_be_false_or_empty(shell, words, value):
    shell.run("certs", "tls")
    shell.run("keys", "tls", "--add")
    before = files_in(shell.home / "tls")
    assert words.split("--")[1] in shell.run(*f"{words}={value}".split(), code=2)
    assert files_in(shell.home / "tls") == before


@pytest.mark.parametrize("words", ["eviction --min-idle", "ls --timeout", "bench --critical"])
def test_nan_is_in_no_range(shell, words):
    assert "not a number" in shell.run(*words.split(), "nan", code=2)
