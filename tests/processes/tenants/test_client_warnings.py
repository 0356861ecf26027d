"""The library writes nothing to the standard output, which may be carrying a session's bytes."""

import shutil

import shardkeep
from rig import until
from test_hostile_tenants import SecureRig


def test_a_warning_about_the_authority_goes_to_the_standard_error(tmp_path, capfd):
    with SecureRig(26000, racks=3) as site:
        authority = shutil.copy(site.dir / "tls/ca.pem", tmp_path / "ca.pem")
        token = site.token("--tenant", "acme")
        session = shardkeep.connect(site.seeds, tls=str(authority), token=token).create("s")
        session.append(b"state", critical=True)
        authority.unlink()
        capfd.readouterr()

        def warning_at_a_new_connection():
            site.kill(0)
            site.start(0)
            session.append(b"more", critical=True)
            written = capfd.readouterr()
            return written if "keeping the old" in written.out + written.err else None

        assert until(warning_at_a_new_connection).out == ""
