"""The Debian package, installed by dpkg into a folder, so that the machine stays as it is."""

import os
import re
import subprocess


def run(*words):
    env = {**os.environ, "PATH": os.environ["PATH"] + ":/usr/sbin:/sbin"}
    done = subprocess.run([str(word) for word in words], capture_output=True, text=True, env=env)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout + done.stderr


def test_the_package_installs_a_node_that_serves_and_keeps_its_data_over_an_upgrade(shell):
    run("cpack", "--config", shell.build / "CPackConfig.cmake", "-B", shell.home / "deb")
    (package,) = (shell.home / "deb").glob("*.deb")
    assert "libprometheus-cpp-core" in run("dpkg-deb", "--field", package, "Depends")
    root = shell.home / "root"
    (root / "var/lib/dpkg").mkdir(parents=True)
    dpkg = ["dpkg", f"--root={root}", f"--log={root}/log"]
    dpkg.append("--force-depends,not-root,script-chrootless")
    run(*dpkg, "--install", package)
    assert "shardkeep:" in (root / "etc/passwd").read_text()
    assert (root / "usr/include/shardkeep/client.h").exists()
    assert (root / "usr/share/shardkeep/alerts.yml").exists()
    assert (root / "usr/share/shardkeep/dashboard.json").exists()

    unit = shell.home / "shardkeep.service"
    text = (root / "lib/systemd/system/shardkeep.service").read_text()
    unit.write_text(re.sub(r"(/usr/bin|/etc)/shardkeep", rf"{root}\g<0>", text))
    assert "shardkeep.service" not in run("systemd-analyze", "verify", "--man=no", unit)
    command = re.search(r"ExecStart=(.*)", unit.read_text()).group(1).split()
    unedited = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert (unedited.returncode, "--rack" in unedited.stderr) == (2, True)

    # It takes the place of one of three nodes, with every example in the file in force.
    cluster = shell.up_small()
    old = cluster["nodes"][0]
    shell.stop(old)
    config = root / "etc/shardkeep/node.toml"
    edited = re.sub(r"^#(\w+ = )", r"\1", config.read_text(), flags=re.MULTILINE)
    ours = {"rack": old["rack"], "name": "packaged", "memory": "16MiB", "http": old["http"]}
    ours |= {"listen": old["address"], "advertise": old["address"], "arena": root / "arena"}
    ours |= {"etcd": cluster["etcd"][0]["address"], "dir": root / "var/lib/shardkeep"}
    ours |= {"cluster_id": cluster["id"]}
    ours |= {"disk": "64MiB", "disk_dir": root / "var/lib/shardkeep/disk"}
    for key, value in ours.items():
        edited = re.sub(rf"^{key} = .*", f'{key} = "{value}"', edited, flags=re.MULTILINE)
    config.write_text(edited)

    def start():
        node = shell.start_other(*command)
        shell.until(lambda: shell.fetch(old["http"], "/readyz")[0] == 200)
        shell.until(lambda: shell.status()["nodes_up"] == 3)
        return node

    def fragments():
        return shell.status()["nodes"][-1]["memory"]["fragments"]

    node = start()
    shell.run("put", "s", "-", "--critical", stdin=b"kept")
    shell.until(lambda: fragments() == 1)
    run(*dpkg, "--install", package)
    assert config.read_text() == edited
    node.terminate()
    assert node.wait(60) == 0
    node = start()
    assert shell.status()["nodes"][-1]["counters"]["server.kept_incarnations"] == 1
    assert (fragments(), shell.run("get", "s")) == (1, b"kept")

    node.terminate()
    assert node.wait(60) == 0
    run(*dpkg, "--purge", "shardkeep")
    assert list(root.rglob("*shardkeep*")) == []
