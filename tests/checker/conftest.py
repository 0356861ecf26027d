import sys
from pathlib import Path

import pytest

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))

from scripted import Run


@pytest.fixture
def run(tmp_path) -> Run:
    return Run(tmp_path)
