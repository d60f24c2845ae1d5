from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Empty(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class Progress(_message.Message):
    __slots__ = ("fraction", "obstacle")
    FRACTION_FIELD_NUMBER: _ClassVar[int]
    OBSTACLE_FIELD_NUMBER: _ClassVar[int]
    fraction: float
    obstacle: Obstacle
    def __init__(self, fraction: _Optional[float] = ..., obstacle: _Optional[_Union[Obstacle, _Mapping]] = ...) -> None: ...

class Obstacle(_message.Message):
    __slots__ = ("is_data", "message")
    IS_DATA_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    is_data: bool
    message: str
    def __init__(self, is_data: _Optional[bool] = ..., message: _Optional[str] = ...) -> None: ...

class Committed(_message.Message):
    __slots__ = ("version", "replaced")
    VERSION_FIELD_NUMBER: _ClassVar[int]
    REPLACED_FIELD_NUMBER: _ClassVar[int]
    version: int
    replaced: int
    def __init__(self, version: _Optional[int] = ..., replaced: _Optional[int] = ...) -> None: ...
