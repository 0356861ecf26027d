"""The nodes' configuration file is on a shared file system, whose server stops answering.

The nodes have started long ago, and keep their sessions in memory. The share is a FUSE mount here.
"""

import signal
import subprocess
import time

import pytest
import rig

SHARE = """
import stat, sys, fusepy
TEXT = sys.argv[2].encode()
class Share(fusepy.Operations):
    def getattr(self, path, handle=None):
        kind = stat.S_IFDIR if path == "/" else stat.S_IFREG
        return {"st_mode": kind | 0o700, "st_size": len(TEXT)}
    def read(self, path, size, offset, handle):
        return TEXT[offset : offset + size]
fusepy.FUSE(Share(), sys.argv[1], foreground=True)
"""


@pytest.mark.parametrize("case", ["on-the-share", "control-on-the-machine"])
@pytest.mark.known_bug("H3038", "assert rig.outcomes.*'(Unavailable|LostForNow)'")
def test_sessions_are_served_while_the_share_hangs(case, tmp_path):
    share = tmp_path / "share"
    share.mkdir()
    text = f'etcd = ["127.0.0.1:{rig.PORT}"]\n'
    server = subprocess.Popen(["/usr/bin/python3", "-c", SHARE, share, text])
    config = share / "node.toml"
    rig.until(config.exists)
    if "control" in case:
        config = tmp_path / "node.toml"
        config.write_text(text)

    class SiteWithAFile(rig.Site):
        def _spawn(self, name, *command):
            if name in self.racks:
                command = [word for word in command if not str(word).startswith("--etcd=")]
                command.append(f"--config={config}")
            super()._spawn(name, *command)

    with SiteWithAFile(9) as site:
        try:
            names = rig.fill(site, 20)
            server.send_signal(signal.SIGSTOP)
            time.sleep(5)
            assert rig.outcomes(site, names) == {"ok": len(names)}
        finally:
            server.kill()
            subprocess.run(["umount", "--lazy", share], check=False)
