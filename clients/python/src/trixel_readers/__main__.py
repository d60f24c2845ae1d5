"""Answers the class PythonProcess on the standard streams.

A request is a line of JSON. A reply is a byte that says whether it is a refusal, a length of four bytes, and that many
bytes: the reason, a file's description in JSON, a chunk's numbers, or positions on WGS 84.
"""

import importlib
import json
import os
import signal
import struct
import sys
from contextlib import ExitStack
from pathlib import Path
from typing import Any
from urllib.parse import unquote_to_bytes

from trixel_readers.arrays import ArrayFile, Unreadable

_READERS = {
    "GRIB": "grib.messages",
    "GEOTIFF": "geotiff",
    "HDF4": "hdf.hdf4",
    "HDF_EOS5": "hdf.eos5",
    "ODIM_IMAGE": "radar.images",
    "RADAR_VOLUME": "radar.volumes",
}


def answer(request: dict[str, Any], files: dict[int, tuple[ArrayFile, ExitStack]]) -> bytes | memoryview:
    if "mapping" in request:
        return bytes(importlib.import_module("trixel_readers.datums").shift(**request))
    if "crs" in request:
        return bytes(importlib.import_module("trixel_readers.grid_mappings").place(**request))
    number: int = request["file"]
    if "kind" in request:
        reader = importlib.import_module(f"trixel_readers.{_READERS[request['kind']]}")
        with ExitStack() as resources:
            file = reader.read(Path(os.fsdecode(unquote_to_bytes(request["path"]))), resources)
            description = json.dumps(file.describe()).encode()
            files[number] = file, resources.pop_all()
        return description
    if "array" in request:
        return files[number][0].arrays[int(request["array"])].chunk(request["index"])
    files.pop(number)[1].close()
    return b""


def reason_for(failure: Exception) -> str:
    if isinstance(failure, Unreadable):
        return str(failure)
    if isinstance(failure, ImportError):
        return f"a library that it needs does not load in {sys.executable} ({failure}). Install those of readers.txt"
    if isinstance(failure, MemoryError):
        return "it asks for more memory than there is. It may be damaged; if not, split it"
    cause = failure.__cause__ or failure
    return f"it is damaged, truncated or of an unknown form ({cause!r:.300}). Copy or download it again"


def main() -> None:
    replies = os.fdopen(os.dup(1), "wb")
    # The libraries print notes of their own, and it is the command that decides what an interruption ends.
    notes = 2 if os.environ.get("TRIXEL_LOG") == "debug" else os.open(os.devnull, os.O_WRONLY)
    os.dup2(notes, 1)
    os.dup2(notes, 2)
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    files: dict[int, tuple[ArrayFile, ExitStack]] = {}
    for line in sys.stdin.buffer:
        try:
            is_refusal, reply = False, answer(json.loads(line), files)
        except Exception as failure:
            is_refusal, reply = True, reason_for(failure).encode(errors="replace")
        replies.write(struct.pack(">?i", is_refusal, len(reply)))
        replies.write(reply)
        replies.flush()
    # Several of the libraries bring their own PROJ, and their destructors clash.
    os._exit(0)


if __name__ == "__main__":
    main()
