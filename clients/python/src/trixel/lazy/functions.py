"""Which step of a graph each of numpy's functions is. One that gives `NotImplemented` leaves that use to numpy."""

import re
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any, cast

import numpy as np
from numpy.lib.array_utils import normalize_axis_index

from trixel.lazy import graph
from trixel.lazy.cellwise import clip, full_like, isin, node_of, rounded, where
from trixel.lazy.graph import Node, Opaque, Values
from trixel.lazy.moves import concatenate, indexed, moved, pad, reshape, stack, windows
from trixel.lazy.reductions import einsum, gradient, product, quantiles, reduction, scan
from trixel.lazy.windows import Span, rolling_reduction


def generalized(function: Any, signature: str, operands: Sequence[Any], **options: Any) -> list[Node]:
    """The results of a generalized ufunc. Its function is given whole arrays."""
    inputs, outputs = (
        [re.findall(r"\w+", each) for each in re.findall(r"\(.*?\)", side)] for side in signature.split("->")
    )
    arguments, sizes, loops = tuple(map(node_of, operands)), dict[str, int](), []
    for x, core in zip(arguments, inputs, strict=True):
        loops.append(x.shape[: len(x.shape) - len(core)])
        sizes |= dict(zip(core, x.shape[len(loops[-1]) :], strict=True))
    sizes |= options.get("output_sizes") or {}
    if options.get("vectorize"):
        function = np.vectorize(function, signature=signature)
    if (dtypes := options.get("output_dtypes")) is None:
        with np.errstate(all="ignore"):
            cores = [
                np.ones([1] * len(loop) + list(x.shape[len(loop) :]), x.dtype)
                for x, loop in zip(arguments, loops, strict=True)
            ]
            samples = function(*cores)
        dtypes = [np.asarray(each).dtype for each in (samples if len(outputs) > 1 else [samples])]
    dtypes = dtypes if isinstance(dtypes, list | tuple) else [dtypes]

    def boxed(*values: Values) -> Values:
        (box := np.empty((), object))[()] = function(*values) if len(outputs) > 1 else [function(*values)]
        return box

    every = Opaque((), np.dtype(object), arguments, boxed, operation=graph.operation.get() or "apply_ufunc")
    shapes = [(*np.broadcast_shapes(*loops), *(sizes[name] for name in core)) for core in outputs]
    return [
        Opaque(
            shape,
            np.dtype(dtype),
            (every,),
            partial(lambda box, place: box[()][place], place=place),
            operation=every.operation,
        )
        for place, (shape, dtype) in enumerate(zip(shapes, dtypes, strict=True))
    ]


def of_numbagg(ufunc: np.ufunc, operands: Sequence[Any], options: dict[str, Any]) -> Node | None:
    """What `xr.where` gives is of xarray's own class, whose `rolling` and `ffill` call these."""
    name, (x, *numbers) = ufunc.__name__, operands
    if options.keys() != {"axis"} or not isinstance(x, Node) or x.dtype.kind not in "iuf":
        return None
    axis = normalize_axis_index(options["axis"], len(x.shape))
    if name == "ffill" and x.dtype.kind == "f" and numbers[0] >= x.shape[axis]:
        return cast(Node, scan("ffill", x, axis))
    if name in ("move_sum", "move_mean") and numbers[1] > 0:
        span = Span(axis, int(numbers[0]) - 1, 0)
        return rolling_reduction(name.removeprefix("move_"), x, [span], int(numbers[1]), 0, is_of_time=False)
    return None


def _percentiles(name: str, x: Node, q: Any, *others: Any, **options: Any) -> Any:
    return NotImplemented if isinstance(q, Node) else quantiles(name, x, np.divide(q, 100), *others, **options)


_REDUCTIONS = "sum mean min max var std median argmin argmax".split()
_MOVES = np.transpose, np.moveaxis, np.swapaxes, np.expand_dims, np.squeeze, np.flip, np.broadcast_to

BY_NUMPYS: dict[Any, Callable[..., Any]] = {
    **{getattr(np, name): partial(reduction, name) for each in _REDUCTIONS for name in (each, f"nan{each}")},
    **{getattr(np, name): partial(reduction, name) for name in ("any", "all")},
    **{getattr(np, name): partial(quantiles, name) for name in ("quantile", "nanquantile")},
    **{getattr(np, name): partial(scan, name) for name in ("cumsum", "nancumsum", "cumprod", "nancumprod")},
    **{getattr(np, name): partial(product, name) for name in ("prod", "nanprod")},
    **{each: partial(lambda f, x, *a, **k: moved(x, f, *a, **k), each) for each in _MOVES},
    np.percentile: partial(_percentiles, "quantile"),
    np.nanpercentile: partial(_percentiles, "nanquantile"),
    np.lib.stride_tricks.sliding_window_view: lambda x, window_shape, axis=None, **_: windows(x, window_shape, axis),
    np.where: where,
    np.take: lambda x, indices, axis=None: (
        NotImplemented if axis is None else indexed(x, (*[slice(None)] * (axis % len(x.shape)), indices))
    ),
    np.reshape: reshape,
    np.ravel: lambda x: reshape(x, -1),
    np.concatenate: concatenate,
    np.stack: stack,
    np.pad: pad,
    np.full_like: full_like,
    np.zeros_like: partial(full_like, fill_value=0),
    np.empty_like: partial(full_like, fill_value=0),
    np.ones_like: partial(full_like, fill_value=1),
    np.clip: clip,
    np.round: rounded,
    np.around: rounded,
    np.isin: isin,
    np.gradient: gradient,
    np.einsum: einsum,
    np.shape: lambda x: x.shape,
    np.ndim: lambda x: len(x.shape),
    np.size: lambda x, axis=None: x.size if axis is None else x.shape[axis],
    np.iscomplexobj: lambda x: x.dtype.kind == "c",
    np.result_type: lambda *each: np.result_type(*(x.dtype if isinstance(x, Node) else x for x in each)),
}
