"""A sound request for each of the clients' calls, for tests that then spoil its fields."""

import secrets

import numpy as np
import yaml

from . import pieces
from .bare import client, compaction, ingest, model, new_id, tile_map
from .streams import Stream, describe, grid_source, slab

TIMEOUT = {"timeout_millis": 20_000}
JOB = yaml.safe_dump({"from": "target", "time": ["2020-01-01", "2020-01-02"], "compute": {"n": "count(target.v)"}})


def submission():
    return client.SubmitRequest(id=new_id(), text=JOB, **TIMEOUT)


def dataset():
    return model.DatasetProto(
        name=f"d{new_id()[:8]}",
        timing="INSTANTS",
        calendar="STANDARD",
        rectilinear={"latitudes": [0, 1000], "longitudes": [0, 1000]},
        variables=[{"name": "v", "dimensions": [{"name": "level", "values": [1, 2]}]}],
    )


def new_hash():
    return secrets.token_hex(32)


def rights_change(dataset, **change):
    return client.RightsChange(id=new_id(), dataset=dataset, seen_index=2**62, **change)


HOME_TILE = model.TileProto(trixel=pieces.HOME, period=pieces.PERIOD)
EXPORT = new_id()
WINDOW = {"times": pieces.PERIOD, "south": -(9 * 10**7), "north": 9 * 10**7, "west": -(18 * 10**7), "east": 18 * 10**7}
SOUND_REQUESTS = {
    "Compaction": lambda: compaction.CompactionRequest(**TIMEOUT),
    "ChangeMembers": lambda: client.MembersRequest(**TIMEOUT),
    "Healing": lambda: client.HealingRequest(**TIMEOUT),
    "Recover": lambda: client.RecoverRequest(id=new_id(), **TIMEOUT),
    "Backup": lambda: client.BackupRequest(**TIMEOUT),
    "ReleaseBackups": lambda: client.ReleaseBackupsRequest(**TIMEOUT),
    "RecoverFrom": lambda: client.RecoverFromRequest(request={"id": new_id(), **TIMEOUT}),
    "RestoreDataset": lambda: client.RestoreRequest(id=new_id(), dataset="absent", **TIMEOUT),
    "ShowUpgrade": lambda: client.UpgradeRequest(**TIMEOUT),
    "FinalizeUpgrade": lambda: client.UpgradeRequest(**TIMEOUT),
    "CreateDataset": lambda: client.CreateRequest(id=new_id(), dataset=dataset(), **TIMEOUT),
    "AlterDataset": lambda: client.AlterRequest(dataset="spare", **TIMEOUT),
    "DescribeDatasets": lambda: client.DescribeRequest(dataset="target", **TIMEOUT),
    "DropDataset": lambda: client.DropRequest(id=new_id(), dataset="absent", **TIMEOUT),
    "Retain": lambda: client.RetainRequest(wanted={"versions_millis": 10**9, "jobs_millis": 10**9}, **TIMEOUT),
    "Ingest": lambda: ingest.IngestRequest(start={"dataset": "target", "max_cells": 4, **TIMEOUT}),
    "CommitParts": lambda: ingest.PartsRequest(bulk_ingest=new_id(), dataset="spare", parts=[new_id()], **TIMEOUT),
    "AbortParts": lambda: ingest.PartsRequest(bulk_ingest=new_id(), dataset="spare", **TIMEOUT),
    "Delete": lambda: model.DeleteRequest(id=new_id(), dataset="spare", steps=pieces.FIRST_STEP, **TIMEOUT),
    "ListExport": lambda: client.ExportListRequest(id=EXPORT, dataset="target", window=WINDOW, **TIMEOUT),
    "Export": lambda: client.ExportRequest(id=EXPORT, window=WINDOW, **TIMEOUT),
    "ReadCells": lambda: client.CellsRequest(
        export=SOUND_REQUESTS["ListExport"](),
        selection={"layers": [0], "steps": [pieces.FIRST_STEP.start], "rows": [0], "columns": [0]},
    ),
    "ReadRows": lambda: client.RowsRequest(export=SOUND_REQUESTS["ListExport"](), layers=[0]),
    "ShowMap": lambda: tile_map.MapRequest(selection={"times": pieces.PERIOD}, limit=10),
    "SplitTiles": lambda: tile_map.SplitRequest(tiles=[HOME_TILE], shape={"levels": 1, "parts": 1}, **TIMEOUT),
    "SetSplitting": lambda: tile_map.SplittingRequest(**TIMEOUT),
    "Explain": submission,
    "Submit": submission,
    "ListJobs": lambda: client.ListJobsRequest(**TIMEOUT),
    "ShowJob": lambda: client.JobRequest(job=new_id(), **TIMEOUT),
    "CancelJob": lambda: client.JobRequest(job=new_id(), **TIMEOUT),
    "Save": lambda: client.SaveRequest(job=new_id(), dataset="saved", **TIMEOUT),
    "ChangeUser": lambda: client.UserRequest(change={"name": new_id(), "add": {"token_sha256": new_hash()}}, **TIMEOUT),
    "ChangeRights": lambda: client.RightsRequest(change=rights_change("spare", restricted=False), **TIMEOUT),
    "ChangeTag": lambda: client.TagRequest(id=new_id(), name=f"t{new_id()[:8]}", **TIMEOUT),
    **dict.fromkeys(["ListUsers", "ReadAudit", "ListVersions", "ListTags"], lambda: client.ListRequest(**TIMEOUT)),
    "Fetch": lambda: client.FetchRequest(submission=submission(), **TIMEOUT),
}


def create_datasets(bare):
    """Those that the requests name."""
    pieces.create(bare, "target")
    target = describe(bare, "target")
    with Stream(bare, target) as stream:
        stream.stage(grid_source(target, [pieces.T0]), slab(np.full(4, 5.0)))
        stream.commit()
    pieces.create(bare, "spare")


def submessage(message, field):
    value = getattr(message, field.name)
    return (value[0] if value else value.add()) if field.is_repeated else value
