"""Every call ends by its timeout, and a callback may call `size`, `info` and `list`.

On another client's handle these wait for that client's thread. If its callback does the same, both
threads wait for ever, and no call of either client ends.
"""

import subprocess
from pathlib import Path

import pytest
import rig


@pytest.mark.parametrize("clients", [pytest.param("1", id="control"), "2"])
@pytest.mark.known_bug("H3037", "assert late > 0")
def test_appends_go_on_while_their_callbacks_ask_for_a_length(tmp_path, clients):
    source, build = Path(__file__).parent / "two_clients_in_callbacks.cc", rig.ROOT / "build"
    flags = [
        f"-I{rig.ROOT}/include",
        f"-L{build}",
        "-lshardkeep",
        f"-Wl,-rpath,{build}",
        "-pthread",
    ]
    subprocess.run(["c++", "-std=c++20", source, *flags, "-o", tmp_path / "program"], check=True)
    with rig.Site(3) as site:
        output = subprocess.check_output([tmp_path / "program", site.seeds, clients], timeout=60)
    early, late = map(int, output.split())
    assert late > 0, f"{early} appends with a timeout of 1 s ended, and then none for 5 s"
