"""The package as pip installs it, used from outside the checkout."""

import os
import shutil
import subprocess
import sys

import nbformat
import pytest
from nbclient import NotebookClient

from harness.cluster import PATIENCE_SECONDS, REPOSITORY, Cluster
from harness.protocol import PYTHON_CLIENT

WITHOUT_JAVA = """
import shutil, numpy as np, xarray as xr, trixel as tx
assert not shutil.which("java") and not shutil.which("trixel")
store = tx.connect()
land = xr.Dataset({"height": (("lat", "lon"), np.eye(2))}, {"lat": [0, 1], "lon": [0, 1]})
store.ingest("land", land, create=True, timeless=True)
print(tx.__file__, xr.open_dataset(store["land"].sum().download("sum.nc")).height.item())
"""


@pytest.fixture(scope="module")
def site_packages(tmp_path_factory):
    folder = tmp_path_factory.mktemp("site-packages")
    options = ["--quiet", "--no-deps", "--no-build-isolation", "--no-index", "--target", folder]
    subprocess.run([sys.executable, "-m", "pip", "install", *options, PYTHON_CLIENT], check=True)
    assert (folder / "trixel/py.typed").exists()
    return folder


def test_the_tutorial_runs_and_its_data_stays(site_packages, tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(site_packages))
    monkeypatch.setenv("PATH", str(REPOSITORY), prepend=os.pathsep)
    monkeypatch.setenv("IPYTHONDIR", str(tmp_path / "ipython"))
    shutil.copy(REPOSITORY / "docs/tutorial/sample_files.py", tmp_path)
    notebook = nbformat.read(REPOSITORY / "docs/tutorial/tutorial.ipynb", as_version=4)
    node = Cluster(tmp_path / "tutorial-output/node", sites=1, nodes_per_site=1, heap="1g")
    try:
        NotebookClient(notebook, timeout=PATIENCE_SECONDS, startup_timeout=PATIENCE_SECONDS).execute(cwd=tmp_path)
        assert not any(map(node.is_running, node.names()))
    finally:
        node.down()
    outputs = [output for cell in notebook.cells for output in cell.get("outputs", [])]
    assert sum("image/png" in output.get("data", {}) for output in outputs) == 3
    assert "The radar reads 1.2 times the grid" in str(outputs) and "0 = clear, 1 = cloudy" in str(outputs)
    assert "Warning" not in str([output.text for output in outputs if output.get("name") == "stderr"])

    def python(program, env):
        return subprocess.check_output([sys.executable, "-c", program], cwd=tmp_path, env=env, text=True).split()

    with node:
        rejoin = "import trixel as tx\nwith tx.local('tutorial-output/node') as store: print(*store)"
        assert python(rejoin, os.environ) == ["basins", "cloud", "radar", "rain"]
        bare = node.env() | {"PYTHONPATH": str(site_packages), "PATH": str(tmp_path)}
        assert python(WITHOUT_JAVA, bare) == [str(site_packages / "trixel/__init__.py"), "2.0"]
