import os
from pathlib import Path

import numpy as np
import pytest


@pytest.fixture
def random():
    return np.random.default_rng(2027)


@pytest.fixture
def real_files():
    return Path(os.environ.get("TRIXEL_REAL_FILES") or pytest.skip("TRIXEL_REAL_FILES is not set"))
