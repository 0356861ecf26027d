"""The program and C++ may store names that are not UTF-8."""

import os
import subprocess

import rig


def test_a_listed_name_leads_to_its_own_session_and_block():
    contents = {b"caf\xe9": b"in Latin-1", b"caf\\xe9": b"with a backslash"}
    with rig.Site(3) as site:
        for name, content in contents.items():
            put = [rig.PROGRAM, "put", name, "-", "--name", name, "--seeds", site.seeds]
            subprocess.run(put, input=content, check=True)
        client, found = site.connect(100), {}
        for name in client.sessions():
            session = client.resume(name)
            assert session.name == name == session.info(0).name
            found[os.fsencode(name)] = bytes(client.open(name).read(session.find(name)))
            client.delete(name)
        assert found == contents and client.sessions() == []
