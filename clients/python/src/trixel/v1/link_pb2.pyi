from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Optional as _Optional

DESCRIPTOR: _descriptor.FileDescriptor

class Slice(_message.Message):
    __slots__ = ("content", "first", "last", "method", "message_bytes")
    CONTENT_FIELD_NUMBER: _ClassVar[int]
    FIRST_FIELD_NUMBER: _ClassVar[int]
    LAST_FIELD_NUMBER: _ClassVar[int]
    METHOD_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_BYTES_FIELD_NUMBER: _ClassVar[int]
    content: bytes
    first: bool
    last: bool
    method: str
    message_bytes: int
    def __init__(self, content: _Optional[bytes] = ..., first: _Optional[bool] = ..., last: _Optional[bool] = ..., method: _Optional[str] = ..., message_bytes: _Optional[int] = ...) -> None: ...
