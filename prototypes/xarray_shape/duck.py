"""A plain DataArray over a duck array: a Dask array that also takes each of numpy's steps on its job, while it can."""

import cells
import dask.array as da
import numpy as np

import trixel as tx

REDUCTIONS = {f"nan{name}": name for name in "sum mean min max std var median".split()}
TRACE = set()  # Every step of numpy that xarray asked for.


class Duck(da.Array):
    """`axes` has a (name, labels) for each axis, or None for one that was added to broadcast."""

    job = axes = None

    def __array_namespace__(self, **_):
        return np

    def __array_ufunc__(self, ufunc, method, *operands, **options):
        plain = getattr(ufunc, method)(*bare(operands), **options)
        return stepped(ufunc.__name__, plain, lambda: cellwise(ufunc, operands))

    def __array_function__(self, function, types, arguments, options):
        plain, name = function(*bare(arguments), **{k: bare(v) for k, v in options.items()}), function.__name__
        return stepped(name, plain, lambda: lowered(name, *arguments, **options))

    def __getitem__(self, key):
        return stepped("getitem", bare(self)[bare(key)], lambda: selected(self, key))

    def transpose(self, *order):
        order = order[0] if len(order) == 1 and np.iterable(order[0]) else order or range(self.ndim)[::-1]
        return stepped("transpose", bare(self).transpose(order), lambda: (job_of(self), [self.axes[i] for i in order]))

    def astype(self, dtype, **options):
        lossless = np.dtype(dtype) == float or self.dtype in (bool, dtype)
        return stepped("astype", bare(self).astype(dtype), lambda: (job_of(self if lossless else None), self.axes))


for _name, _method in vars(np.lib.mixins.NDArrayOperatorsMixin).items():
    if callable(_method) and (not _name.startswith("__i") or _name == "__invert__"):
        setattr(Duck, _name, _method)


def bare(value):
    if type(value) in (list, tuple):
        return type(value)(map(bare, value))
    return da.Array(value.dask, value.name, value.chunks, meta=value._meta) if isinstance(value, Duck) else value


def job_of(value):
    if getattr(value, "job", None) is None:
        raise TypeError("These values have no job.")
    return value.job


def stepped(name, plain, step):
    if not isinstance(plain, da.Array):
        return plain
    TRACE.add(name)
    try:
        job, axes = step()
        labels = dict(axis for axis in axes if axis)
        if set(job.dims) != set(labels):
            raise TypeError("The job has other dimensions.")
        plain = cells.deferred(job, tuple(labels), labels, plain.dtype).reshape(plain.shape)
    except (tx.Refused, AttributeError, TypeError):
        cells.LACKING.append(name)
        job = axes = None
    duck = Duck(plain.dask, plain.name, plain.chunks, meta=plain._meta)
    duck.job, duck.axes = job, axes
    return duck


def cellwise(function, operands):
    ducks = [each for each in operands if np.ndim(each) or isinstance(each, da.Array)]
    jobs = [job_of(each) if any(each is duck for duck in ducks) else each for each in operands]
    if len({tuple(axis and (axis[0], tuple(axis[1][:2]), len(axis[1])) for axis in duck.axes) for duck in ducks}) > 1:
        raise TypeError("The operands have other axes.")
    return function(*jobs), ducks[0].axes


def lowered(name, x, *arguments, axis=None, **options):
    if name == "where":
        return cellwise(lambda cond, a, b: (a if isinstance(a, tx.Array) else (cond * 0 + a)).where(cond, b), (x, *arguments))
    if name in ("zeros_like", "full_like"):
        return job_of(x).isnull() * 0 + (arguments[0] if arguments else options.get("fill_value", 0)), x.axes
    job = job_of(x)
    if name == "transpose":
        return job, [x.axes[i] for i in (arguments[0] if arguments else options["axes"])]
    if arguments or not (name in REDUCTIONS or name in ("sum", "any", "mean")):
        raise TypeError(name)
    pooled = range(x.ndim) if axis is None else np.atleast_1d(axis) % x.ndim
    dims, rest = [x.axes[i][0] for i in pooled], [each for i, each in enumerate(x.axes) if i not in pooled]
    if name == "any":
        return job.max(dims), rest
    result = getattr(job, REDUCTIONS.get(name, name))(dims, **{k: v for k, v in options.items() if k == "ddof"})
    return result if name in REDUCTIONS else result.where(job.isnull().sum(dims) == 0), rest


def selected(x, key):
    job, axes, rest = job_of(x), [], list(x.axes)
    key = [each for each in (key if isinstance(key, tuple) else (key,))]
    for i, index in enumerate(key):
        if index is None:
            axes.append(None)
        elif index is Ellipsis:
            axes += [rest.pop(0) for _ in range(len(rest) - sum(each is not None for each in key[i + 1 :]))]
        elif isinstance(index, slice) and index == slice(None):
            axes.append(rest.pop(0))
        else:
            name, labels = rest.pop(0)
            if isinstance(index, int | np.integer):
                job = job.sel({name: labels[index]})
            elif np.ndim(index) < 2 and len(at := np.arange(len(labels))[index]) and (np.diff(at) == 1).all():
                job = job.sel({name: slice(labels[at[0]], labels[at[-1]])})
                axes.append((name, labels[at]))
            else:
                raise TypeError("The nodes select only ranges.")
    return job, axes + rest


def open_dataset(dataset):
    def carry(data, job, dims, labels):
        return stepped("open", data, lambda: (job, [(dim, labels[dim]) for dim in dims]))

    return cells.opened(dataset, carry)
