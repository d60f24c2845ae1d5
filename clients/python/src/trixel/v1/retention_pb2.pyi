from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class RetentionStatus(_message.Message):
    __slots__ = ("versions_millis", "jobs_millis", "changes", "oldest_version", "newest_version")
    VERSIONS_MILLIS_FIELD_NUMBER: _ClassVar[int]
    JOBS_MILLIS_FIELD_NUMBER: _ClassVar[int]
    CHANGES_FIELD_NUMBER: _ClassVar[int]
    OLDEST_VERSION_FIELD_NUMBER: _ClassVar[int]
    NEWEST_VERSION_FIELD_NUMBER: _ClassVar[int]
    versions_millis: int
    jobs_millis: int
    changes: int
    oldest_version: int
    newest_version: int
    def __init__(self, versions_millis: _Optional[int] = ..., jobs_millis: _Optional[int] = ..., changes: _Optional[int] = ..., oldest_version: _Optional[int] = ..., newest_version: _Optional[int] = ...) -> None: ...

class RetainRequest(_message.Message):
    __slots__ = ("wanted", "timeout_millis")
    WANTED_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MILLIS_FIELD_NUMBER: _ClassVar[int]
    wanted: RetentionStatus
    timeout_millis: int
    def __init__(self, wanted: _Optional[_Union[RetentionStatus, _Mapping]] = ..., timeout_millis: _Optional[int] = ...) -> None: ...
