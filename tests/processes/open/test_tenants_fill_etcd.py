"""A tenant is stopped at its quotas while others go on, and can still delete.

Both defaults are divided by 1,024: etcd's 2 GiB, and each tenant's 512 MiB in it.
"""

import itertools
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
import shardkeep
from rig import PROGRAM, Rig


class Secure(Rig):
    def _spawn(self, name, *command):
        if name == "etcd":
            subprocess.run([PROGRAM, "certs", self.dir / "tls"], check=True, capture_output=True)
        super()._spawn(name, *command, *([] if name == "etcd" else ["--tls", self.dir / "tls"]))

    def tenant(self, name):
        words = [PROGRAM, "token", self.dir / "tls", "--tenant", name, "--etcd-quota", "512KiB"]
        token = subprocess.check_output(words, text=True).strip()
        return shardkeep.connect(self.seeds, timeout=10, tls=str(self.dir / "tls"), token=token)


@pytest.mark.parametrize("tenants", [48, pytest.param(4, id="control")])
@pytest.mark.known_bug("S3045", "Failed: .*the others were told")
@pytest.mark.takes(60)
def test_another_tenant_can_still_delete(tenants):
    def create_until_refused(tenant):
        with rig.tenant(f"t{tenant}") as client:
            for n in itertools.count():
                try:
                    client.create(f"conversation-{n:032}").close()
                except shardkeep.Error as error:
                    return type(error).__name__

    with Secure(26000, 9, "16MiB", [f"--quota-backend-bytes={2 << 20}"]) as rig:
        other = rig.tenant("other")
        other.create("s").close()
        refusals = set(ThreadPoolExecutor(8).map(create_until_refused, range(tenants)))
        print(refusals, rig.etcd("maintenance/status")["dbSize"], "bytes in etcd")
        try:
            other.delete("s")
        except shardkeep.Error as error:
            pytest.fail(f"{error!r}; the others were told {refusals}", pytrace=False)
