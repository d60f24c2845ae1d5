from trixel.v1 import attribute_pb2 as _attribute_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class HeaderProto(_message.Message):
    __slots__ = ("dimensions", "coordinates", "entries", "attributes")
    class Dimension(_message.Message):
        __slots__ = ("name", "length")
        NAME_FIELD_NUMBER: _ClassVar[int]
        LENGTH_FIELD_NUMBER: _ClassVar[int]
        name: str
        length: int
        def __init__(self, name: _Optional[str] = ..., length: _Optional[int] = ...) -> None: ...
    class Variable(_message.Message):
        __slots__ = ("name", "dimensions", "attributes", "type", "values", "texts")
        NAME_FIELD_NUMBER: _ClassVar[int]
        DIMENSIONS_FIELD_NUMBER: _ClassVar[int]
        ATTRIBUTES_FIELD_NUMBER: _ClassVar[int]
        TYPE_FIELD_NUMBER: _ClassVar[int]
        VALUES_FIELD_NUMBER: _ClassVar[int]
        TEXTS_FIELD_NUMBER: _ClassVar[int]
        name: str
        dimensions: _containers.RepeatedScalarFieldContainer[str]
        attributes: _containers.RepeatedCompositeFieldContainer[_attribute_pb2.AttributeProto]
        type: str
        values: bytes
        texts: _containers.RepeatedScalarFieldContainer[str]
        def __init__(self, name: _Optional[str] = ..., dimensions: _Optional[_Iterable[str]] = ..., attributes: _Optional[_Iterable[_Union[_attribute_pb2.AttributeProto, _Mapping]]] = ..., type: _Optional[str] = ..., values: _Optional[bytes] = ..., texts: _Optional[_Iterable[str]] = ...) -> None: ...
    DIMENSIONS_FIELD_NUMBER: _ClassVar[int]
    COORDINATES_FIELD_NUMBER: _ClassVar[int]
    ENTRIES_FIELD_NUMBER: _ClassVar[int]
    ATTRIBUTES_FIELD_NUMBER: _ClassVar[int]
    dimensions: _containers.RepeatedCompositeFieldContainer[HeaderProto.Dimension]
    coordinates: _containers.RepeatedCompositeFieldContainer[HeaderProto.Variable]
    entries: _containers.RepeatedCompositeFieldContainer[HeaderProto.Variable]
    attributes: _containers.RepeatedCompositeFieldContainer[_attribute_pb2.AttributeProto]
    def __init__(self, dimensions: _Optional[_Iterable[_Union[HeaderProto.Dimension, _Mapping]]] = ..., coordinates: _Optional[_Iterable[_Union[HeaderProto.Variable, _Mapping]]] = ..., entries: _Optional[_Iterable[_Union[HeaderProto.Variable, _Mapping]]] = ..., attributes: _Optional[_Iterable[_Union[_attribute_pb2.AttributeProto, _Mapping]]] = ...) -> None: ...
