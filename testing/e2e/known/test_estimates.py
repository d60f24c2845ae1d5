"""`explain` foresees the bytes that a job will send between sites, so that too large a job is refused at once."""

from harness.known import known_bug, load, promise, total_of, write_globe


@known_bug("B39")
def test_the_estimate_includes_the_passes_of_a_quantile(federation, tmp_path):
    mirror = federation(2, 3, round_trip_ms=10)
    cluster = mirror.cluster
    load(cluster, "rain", write_globe(tmp_path / "rain.nc", 0.5, range(0, 4 * 24, 24)))
    last, *lost = cluster.names(cluster.sites()[0])
    cluster.await_full_replication()
    cluster.kill(*lost)

    job = total_of("rain", "2016-01-05") | {"group": {"degrees": 2}, "compute": {"q": "quantile(rain.v, 0.5)"}}
    counted = sum(mirror.run(job, node=last)["bytes"]["cross_site"].values())
    foreseen = cluster.json("explain", mirror.write(job), node=last)["bytes"]["cross_site"]
    promise(counted <= 2 * foreseen, f"{foreseen} bytes were foreseen, and {counted} crossed")
