"""The times that steps count as. A mean or sum that is stamped at its end counts as just before that stamp."""

import datetime
from collections.abc import Collection
from dataclasses import dataclass
from typing import Self

import numpy as np
import pandas as pd
import xarray as xr

from trixel.catalog import Description, PinnedCoverage
from trixel.lazy.graph import Values
from trixel.query import limits
from trixel.query.expression import Expression
from trixel.query.frames import Cells, Reduction, Source, Stored
from trixel.times import millis_of

# The key of a `Clock` in the encoding of a time coordinate.
END_STAMPS = "trixel_end_stamps"


@dataclass(frozen=True, eq=False)
class Clock:
    """`stamps` are those of the steps that move, ascending, and `times` what they count as. Both are milliseconds."""

    stamps: Values
    times: Values

    @classmethod
    def of(cls, dataset: Description, read: Collection[str] = ()) -> Self:
        """For these variables. With none, the steps move if those of any variable do."""
        stamps, times = dataset.steps(), dataset.steps(read or dataset.message.coverage.moved_variables)
        return cls(stamps[stamps != times], times[stamps != times])

    @classmethod
    def joined(cls, clocks: Collection["Clock"]) -> "Clock":
        if len(moving := list(dict.fromkeys(filter(None, clocks)))) < 2:
            return next(iter(moving), AS_STAMPED)
        stamps, places = np.unique(np.concatenate([each.stamps for each in moving]), return_index=True)
        return cls(stamps, np.concatenate([each.times for each in moving])[places])

    def __bool__(self) -> bool:
        return bool(len(self.stamps))

    def __call__(self, labels: Values) -> Values:
        if not self:
            return labels
        places = self.stamps.searchsorted(labels).clip(max=len(self.stamps) - 1)
        return np.where(self.stamps[places] == labels, self.times[places], labels)

    def dates(self, stamps: Values) -> Values:
        """Likewise, of numpy's dates or cftime's, some of which may be missing."""
        found, is_known = np.array(stamps), np.asarray(pd.notna(stamps))
        millis = millis_of(known := found[is_known])
        earlier = (millis - self(millis)).astype("timedelta64[ms]")
        if found.dtype.kind == "O":
            # Unlike the nodes' clock, a calendar without leap days has none to pass over.
            earlier = (
                np.minimum(earlier, np.timedelta64(1, "ms"))
                if len(known) and known[0].calendar == "noleap"
                else earlier
            )
            earlier = earlier.astype(datetime.timedelta)
        found[is_known] = known - earlier
        return found

    def __deepcopy__(self, _: object) -> Self:
        return self


AS_STAMPED = Clock(np.zeros(0, np.int64), np.zeros(0, np.int64))


def name_in(x: xr.DataArray | xr.Dataset) -> str:
    """That of its coordinate of end stamps, which the user may have renamed."""
    marked = [str(name) for name, each in x.coords.variables.items() if END_STAMPS in each.encoding]
    return marked[0] if marked and "time" not in marked and "time" not in x.indexes else "time"


def of_job(source: Source, formulas: Collection[Expression], coverage: PinnedCoverage) -> Clock:
    """That of the range, the time fields, the groups and the joins by bounds of a job with this driver."""
    if isinstance(source, Stored):
        read = limits.variables_read(Cells(source), *formulas)
        return Clock.of(coverage.described(source, wants_steps=True), read) if source.has_bounds else AS_STAMPED
    if isinstance(stage := source.reduction, Reduction) and stage.time == "step":
        return of_job(stage.cells.source, limits.stage_formulas(formulas), coverage)
    return AS_STAMPED
