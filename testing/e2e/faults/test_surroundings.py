"""A node's locale and temporary folder are no part of its data."""

import shutil

import yaml

from harness.cluster import Cluster
from harness.known import load, total_of, write_globe


def test_a_node_works_in_another_locale_and_without_its_temporary_folder(tmp_path):
    temporary, job = tmp_path / "temporary", tmp_path / "job.yaml"
    temporary.mkdir()
    job.write_text(yaml.safe_dump(total_of("rain")))
    options = {"JDK_JAVA_OPTIONS": f"-Duser.language=ar -Duser.country=SA -Djava.io.tmpdir={temporary}"}
    with Cluster(tmp_path / "cluster", sites=1, nodes_per_site=1) as cluster:
        (name,) = cluster.names()
        cluster.stop(name)
        cluster.call("cluster", "start-node", name, dir=cluster.folder, env=options).succeeded()
        shutil.rmtree(temporary)

        load(cluster, "rain", write_globe(tmp_path / "rain.nc", 2))
        cluster.call("run", job, "-o", tmp_path / "total.csv").succeeded()
