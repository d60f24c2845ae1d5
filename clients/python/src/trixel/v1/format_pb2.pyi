from google.protobuf import descriptor_pb2 as _descriptor_pb2
from google.protobuf import descriptor as _descriptor
from typing import ClassVar as _ClassVar

DESCRIPTOR: _descriptor.FileDescriptor
SINCE_FORMAT_FIELD_NUMBER: _ClassVar[int]
since_format: _descriptor.FieldDescriptor
VALUE_SINCE_FORMAT_FIELD_NUMBER: _ClassVar[int]
value_since_format: _descriptor.FieldDescriptor
