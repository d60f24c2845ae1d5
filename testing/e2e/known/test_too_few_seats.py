"""What a recovered catalog confirms survives the loss of a site, also while it has too few seats."""

from harness.known import known_bug, promise, total_of, write_globe


@known_bug("B44")
def test_jobs_and_changes_to_datasets_are_refused_or_survive_a_second_recovery(federation, tmp_path):
    mirror = federation(3, 1)
    cluster = mirror.cluster
    rain = write_globe(tmp_path / "rain.nc", 10)
    mirror.create("rain", rain)
    mirror.create("old", rain)
    survivor, returning, lost = cluster.names()
    cluster.await_full_replication()
    cluster.wipe(returning, lost)
    cluster.json("recover", "--lost", returning, lost)
    cluster.start(returning)
    mirror.ingest("rain", rain)

    cluster.kill(returning)
    job = cluster.call("submit", mirror.write(total_of("rain")), json=True)
    drop = cluster.call("dataset", "drop", "old", yes=True)
    create = cluster.call("dataset", "create", "new", like=rain)
    cluster.wipe(survivor)
    cluster.start(returning)
    cluster.json("recover", "--lost", survivor, lost)

    names = {dataset["name"] for dataset in cluster.json("dataset", "list")["datasets"]}
    promise(drop.status != 0 or "old" not in names, names)
    promise(create.status != 0 or "new" in names, names)
    if job.status == 0:
        result = cluster.call("result", job.json()["job"], "-o", tmp_path / "out.csv")
        promise(result.status == 0, result)
