"""xarray's engine `trixel`: `xarray.open_dataset("trixel://NAME", engine="trixel", chunks={})`."""

from collections.abc import Iterable
from typing import Any

import xarray as xr
from xarray.backends import BackendEntrypoint

from trixel.errors import bad_argument
from trixel.store import connect
from trixel.times import Duration

_SCHEME = "trixel://"


class Engine(BackendEntrypoint):
    """`url`, `token` and `timeout` are those of `trixel.connect`, and `snapshot` is what `Store.at` takes."""

    description = "Opens a dataset of a Trixel federation, at one snapshot"

    def guess_can_open(self, filename_or_obj: object) -> bool:
        return isinstance(filename_or_obj, str) and filename_or_obj.startswith(_SCHEME)

    def open_dataset(
        self,
        filename_or_obj: Any,
        *,
        drop_variables: str | Iterable[str] | None = None,
        url: str | None = None,
        token: str | None = None,
        snapshot: int | str | None = None,
        timeout: Duration = "60s",
    ) -> xr.Dataset:
        if not self.guess_can_open(filename_or_obj):
            raise bad_argument(f"{filename_or_obj!r} is not of the form '{_SCHEME}NAME'.")
        store = connect(url, token, timeout=timeout)
        dataset = (store if snapshot is None else store.at(snapshot)).cells(filename_or_obj.removeprefix(_SCHEME))
        dataset = dataset.drop_vars(drop_variables or (), errors="ignore")
        lazy = {name: each for name, each in dataset.variables.items() if name not in dataset.indexes}
        dataset.update({name: _Pinned(each.dims, each._data, each.attrs, each.encoding) for name, each in lazy.items()})
        return dataset


class _Pinned(xr.Variable):
    """xarray names a Dask array after the arguments of `open_dataset` alone. Dask would then take two snapshots or
    two federations that were opened alike for one, and their difference for 0."""

    __slots__ = ()

    def chunk(self, *arguments: Any, **options: Any) -> Any:
        plain = xr.Variable(self.dims, self._data, self.attrs, self.encoding)
        if name := (options.get("from_array_kwargs") or {}).get("name"):
            from dask.base import tokenize

            options["from_array_kwargs"] = options["from_array_kwargs"] | {"name": f"{name}-{tokenize(self._data)}"}
        return plain.chunk(*arguments, **options)
