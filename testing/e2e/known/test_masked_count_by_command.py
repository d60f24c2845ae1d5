import json

import pandas as pd

import trixel as tx
from harness.known import known_bug, promise
from harness.notebook_data import grid


@known_bug("B874")
def test_the_command_refreshes_a_saved_masked_count_by_its_own_job(federation, tmp_path):
    cluster = federation(1, 1).cluster
    env = cluster.env()
    with tx.connect(env["TRIXEL_URL"], env["TRIXEL_TOKEN"]) as store:
        store.ingest("days", grid(1, ["v"], [0, 1], [0, 1], time=pd.date_range("2020-01-01", periods=9)), create=True)
        x = store["days"].v.sel(time="2020")
        counts = x.where(x > 8).resample(time="MS").count()
        counts.save("counts")
        (path := tmp_path / "job.yaml").write_text(json.dumps(counts.to_job()))
    outcome = cluster.call("run", path, save="counts")
    promise(outcome.status == 0, outcome.stderr)
