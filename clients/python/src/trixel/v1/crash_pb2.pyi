from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Crash(_message.Message):
    __slots__ = ("id", "node", "jobs")
    ID_FIELD_NUMBER: _ClassVar[int]
    NODE_FIELD_NUMBER: _ClassVar[int]
    JOBS_FIELD_NUMBER: _ClassVar[int]
    id: str
    node: str
    jobs: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, id: _Optional[str] = ..., node: _Optional[str] = ..., jobs: _Optional[_Iterable[int]] = ...) -> None: ...

class Crashes(_message.Message):
    __slots__ = ("crashes", "pass_on")
    CRASHES_FIELD_NUMBER: _ClassVar[int]
    PASS_ON_FIELD_NUMBER: _ClassVar[int]
    crashes: _containers.RepeatedCompositeFieldContainer[Crash]
    pass_on: bool
    def __init__(self, crashes: _Optional[_Iterable[_Union[Crash, _Mapping]]] = ..., pass_on: _Optional[bool] = ...) -> None: ...
