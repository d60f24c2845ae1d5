"""A rolling upgrade under load, from each release that may run beside this one."""

import pytest

from harness.cluster import Cluster
from harness.load import under_load
from harness.mirror import Mirror
from harness.releases import RELEASE_0_3, RELEASE_0_4, built, start_earlier
from harness.weather import MAIN_JOB, Weather
from upgrades import changed_rules


def test_a_new_federation_starts_finalized(tmp_path):
    with Cluster(tmp_path / "cluster", sites=1, nodes_per_site=1) as cluster:
        release = cluster.json("--version")
        node = {"name": cluster.names()[0], "up": True, "release": release["version"]}
        newest = release["newest_format"]
        expected = {"format": newest, "finalized": True, "nodes": [node | {"newest_format": newest}]}
        assert cluster.json("upgrade", "status") == cluster.json("upgrade", "finalize") == expected
        refusal = cluster.call("upgrade", "finalize", env={"TRIXEL_OPERATOR_TOKEN": ""}).failed()
        assert "TRIXEL_OPERATOR_TOKEN" in refusal


@pytest.mark.parametrize("release", [RELEASE_0_3, RELEASE_0_4])
def test_nodes_are_upgraded_one_by_one_and_can_go_back_until_it_is_final(tmp_path, random, release):
    earlier = built(release)
    shape = ["--sites", 3, "--nodes-per-site", 2, "--heap", "512m"]
    started = earlier("cluster", "up", "--dir", tmp_path / "cluster", *shape)
    assert started.returncode == 0, started.stderr
    with Cluster(tmp_path / "cluster", sites=3, nodes_per_site=2) as cluster:
        mirror, weather = Mirror(cluster, tmp_path), Weather(random, tmp_path)
        ice = changed_rules.write_inputs(tmp_path)
        for name, file in ("ice", ice), ("cloud", weather.cloud(day=0)), ("rain", weather.rain(day=0)):
            created = earlier("dataset", "create", name, "--like", file, env=cluster.env())
            assert created.returncode == 0, created.stderr
            mirror.reference.create(name, file)
            mirror.ingest(name, file)
        first = mirror.check(MAIN_JOB)
        saving = ["run", mirror.write(changed_rules.STEPS_JOB), "--save", "steps"]
        assert earlier(*saving, env=cluster.env()).returncode == 0
        submitted = cluster.json("submit", first["job_file"])
        *others, last = cluster.names()

        with under_load(mirror, weather) as await_more_work:

            def roll(names, start):
                for name in names:
                    cluster.kill(name)
                    start(name)
                    cluster.await_full_replication()
                    changed_rules.check(mirror, changed_rules.PRESENT_COUNTS, snapshot=first["snapshot"], node=name)
                    await_more_work()

            roll(others, cluster.start)
            assert last in cluster.call("upgrade", "finalize").failed()
            mirror.load("meanwhile", weather.cloud(day=1), site=cluster.sites()[0])
            early_name = mirror.check(MAIN_JOB, snapshot=first["snapshot"], node=others[0])["snapshot_id"]
            cluster.wipe(last)
            roll([last], cluster.start)
            assert not cluster.json("upgrade", "status")["finalized"]

            roll(cluster.names(), lambda name: start_earlier(earlier, cluster, name))
            roll(cluster.names(), cluster.start)
            cluster.kill(last)
            assert last in cluster.call("upgrade", "finalize").failed()
            roll([last], cluster.start)
            assert cluster.json("upgrade", "finalize")["finalized"]
            await_more_work()

            cluster.kill(last)
            assert "has format" in earlier("cluster", "start-node", last, "--dir", cluster.folder).stderr
            cluster.wipe(last)
            assert earlier("cluster", "start-node", last, "--dir", cluster.folder).returncode != 0
            cluster.wipe(last)
            roll([last], cluster.start)

        cluster.call(*saving).succeeded()
        again = mirror.run(MAIN_JOB, snapshot=early_name, node=last)
        assert (again["snapshot"], again["snapshot_id"]) == (first["snapshot"], early_name)
        mirror.verify(again)
        first["output"].unlink()
        mirror.verify(first | cluster.json("result", submitted["job"], "-o", first["output"]))
        first["output"].unlink()
        earlier("run", first["job_file"], "-o", first["output"], "--snapshot", first["snapshot"], env=cluster.env())
        mirror.verify(first)
