"""Keeps a request from a node of an earlier release, which would pass over the fields that it does not know."""

from collections.abc import Iterator
from typing import Any

from google.protobuf.message import Message

from trixel.errors import bad_argument
from trixel.rpc.node import Node
from trixel.v1.format_pb2 import dispensable, since_format


def check_is_known(request: Message, node: Node) -> None:
    since, name = max(_needed_by(request), default=(0, ""))
    if since > _known_to(node) and since > _known_to(node.ping()):
        raise bad_argument(
            f"The request's '{name}' needs format {since}, and node {node.address} runs an earlier release."
            " Once every node runs the new one, an operator must run 'trixel upgrade finalize'."
        )


def _known_to(node: Node) -> int:
    return max(node.pong.format, node.pong.newest_format)


def _needed_by(message: Message) -> Iterator[tuple[int, str]]:
    """The first format and the name of each field that it cannot do without. See the class FormatMarks."""
    for field, value in message.ListFields():
        marks: Any = field.GetOptions().Extensions
        is_off = field.type in (field.TYPE_BOOL, field.TYPE_ENUM) and not value
        if is_off or marks[dispensable]:
            continue
        yield marks[since_format], field.name
        if field.message_type and not field.message_type.GetOptions().map_entry:
            for inner in [value] if isinstance(value, Message) else value:
                yield from _needed_by(inner)
