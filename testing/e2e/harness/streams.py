"""`Clients.Ingest` from Python, a step at a time, as docs/guide/streaming-ingest.md describes it."""

import contextlib
import queue

import numpy as np

from .bare import client, error_code, grpc, ingest
from .cluster import PATIENCE_SECONDS, eventually

Request = ingest.IngestRequest


def describe(bare, name):
    request = client.DescribeRequest(dataset=name, timeout_millis=60_000)
    return bare.clients.DescribeDatasets(request, timeout=PATIENCE_SECONDS).datasets[0].dataset


def grid_source(dataset, steps, **fields):
    shape = {"rows": len(dataset.rectilinear.latitudes), "columns": len(dataset.rectilinear.longitudes)}
    fields = {"name": "array", "schema": dataset, "steps": np.asarray(steps, "<i8").tobytes()} | shape | fields
    return Request(source=ingest.SlabSourceProto(**fields))


def swath_source(dataset, granule, cells, columns=1):
    return Request(
        source=ingest.SlabSourceProto(schema=dataset, rows=cells // columns, columns=columns, granule=granule)
    )


def slab(*layers, lat=(), lon=(), times=(), **fields):
    """Of float32 or float64 arrays. Positions are in microdegrees, and times in milliseconds."""
    fields = {
        "cells": layers[0].size,
        "layers": [ingest.Slab.Layer(values=layer.tobytes(), is_float64=layer.itemsize == 8) for layer in layers],
        "latitudes": np.asarray(lat, "<i4").tobytes(),
        "longitudes": np.asarray(lon, "<i4").tobytes(),
        "times": np.asarray(times, "<i8").tobytes(),
    } | fields
    return Request(slab=ingest.Slab(**fields))


class Stream:
    """One attempt at an ingest. Use it in `with`, which cancels it. `start` sets fields of its first message."""

    def __init__(self, bare, dataset, **start):
        self._requests = queue.SimpleQueue()
        self._seen_version, self._is_accepted = 0, False
        self._call = bare.clients.Ingest(iter(self._requests.get, None), timeout=PATIENCE_SECONDS)
        start = {"dataset": dataset.name, "generation": dataset.generation, "timeout_millis": 60_000} | start
        self.send(Request(start=Request.Start(**start)))

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._call.cancel()
        self._requests.put(None)

    @classmethod
    def in_turn(cls, bare, dataset, **start):
        """An attempt that is accepted. As a client must, it asks again whenever the node has had no memory for 4 s."""

        def attempt():
            with contextlib.ExitStack() as stack:
                stream = stack.enter_context(cls(bare, dataset, **start))
                try:
                    stream.await_acceptance()
                except grpc.RpcError as error:
                    assert error_code(error) == "OVERLOADED", error
                    return None
                stack.pop_all()
                return stream

        return eventually(attempt, f"the node takes an ingest into {dataset.name}")

    def await_acceptance(self):
        assert self._is_accepted or self.receive().HasField("accepted")
        self._is_accepted = True

    def send(self, *requests):
        for request in requests:
            self._requests.put(request)

    def receive(self):
        reply = next(self._call)
        if reply.HasField("staged"):
            self._seen_version = reply.staged.seen_version
        return reply

    def stage(self, *requests):
        """Sends the sources and slabs once they are accepted, and returns the node's `staged`."""
        self.await_acceptance()
        self.send(*requests, Request(end=Request.End()))
        return self.receive().staged

    def confirm(self):
        self.send(Request(commit=Request.Commit(seen_version=self._seen_version)))

    def commit(self):
        """Answers every `staged`, and returns the node's `committed`."""
        while True:
            self.confirm()
            if (reply := self.receive()).HasField("committed"):
                return reply.committed

    def failure(self):
        """Reads replies until the call fails, and returns the error's code and message."""
        try:
            while not self.receive().HasField("staged"):
                pass
        except grpc.RpcError as error:
            return error_code(error), error.details()
        raise AssertionError("the ingest should be refused, but was staged")
