"""Random chains of steps give xarray's answer by every way of running, through saves, refreshes and ingests."""

from itertools import count

import numpy as np
import pytest
import xarray as xr

import trixel as tx
from harness import chains
from harness.chains import assert_same, value_of

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning", "ignore::FutureWarning", "ignore::UserWarning")

DATASETS = chains.datasets()
KEPT_BACK = 6
NUMBERS = count()


@pytest.fixture(scope="module")
def data():
    return {"zones": chains.zones()}


@pytest.fixture
def random(random, request):
    return random.spawn(len(DATASETS))[list(DATASETS).index(request.node.callspec.params["name"])]


class Growing:
    """A dataset in the store and its model, to which steps come one by one."""

    def __init__(self, store, name, kept_back):
        self.store, self.whole, self.name = store, DATASETS[name], f"{name}_{next(NUMBERS)}"
        self.steps = self.whole.sizes["time"] - kept_back
        store.ingest(self.name, self.whole.isel(time=slice(self.steps)), create=True)

    def grow(self):
        self.store.ingest(self.name, self.whole.isel(time=[self.steps]))
        self.steps += 1

    def model(self):
        plain = chains.model_of(self.whole.isel(time=slice(self.steps)))
        return plain, chains.names_for(plain, chains.zones().zone)

    def lazy(self):
        dataset = self.store[self.name]
        return dataset, chains.names_for(dataset, self.store["zones"].zone, tx)


def after(chain, x, names):
    for step in chain:
        x = value_of(step, x, names)
    return x


def check_compute(x, wanted, _):
    assert_same(x.compute(), wanted)


def check_values(x, wanted, _):
    for name in wanted if isinstance(wanted, xr.Dataset) else [None]:
        own, theirs = (x[name], wanted[name]) if name else (x, wanted)
        assert_same(xr.DataArray(own.values, {dim: own[dim].values for dim in own.indexes}, own.dims), theirs)


def check_open(x, wanted, _):
    assert_same(x.open().load(), wanted)


def check_submit(x, wanted, _):
    assert_same(x.submit().result(), wanted)


def check_download(x, wanted, folder):
    assert_same(xr.load_dataset(x.download(folder / "chain.nc")), wanted, is_a_jobs=True)


def check_save(x, wanted, _):
    assert_same(x.save(f"saved_{next(NUMBERS)}").compute(), wanted, is_a_jobs=True)


def check_agg(x, wanted, _):
    if isinstance(wanted, xr.DataArray):
        found = x.agg(n="count", total=lambda v: (v * 1.0).fillna(7).sum()).compute()
        assert_same(found, xr.Dataset({"n": wanted.count(), "total": (wanted * 1.0).fillna(7).sum()}))


def check_boxes(x, wanted, _):
    if isinstance(wanted, xr.DataArray) and {"lat", "lon"} <= {*wanted.coords}:
        found = x.groupby(tx.degrees(90)).count([each for each in x.dims if each not in ("lat", "lon")]).compute()
        boxes = (wanted.lat >= 0) * 4 + wanted.lon.astype(float) % 360 // 90
        totals = found.groupby((found.lat >= 0) * 4 + found.lon % 360 // 90).sum(...)
        for box in range(8):
            assert totals.to_series().get(box, 0) == wanted.where(boxes == box).count()


# These may refuse what no one job can give.
OF_ONE_JOB = [check_submit, check_download, check_save, check_agg, check_boxes]
ALWAYS = [check_compute, check_values, check_open]


class Tally:
    def __init__(self):
        self.failures, self.refused, self.answered = [], 0, 0

    def check(self, what, check, *, may_refuse):
        try:
            check()
            self.answered += 1
        except Exception as error:
            if may_refuse and isinstance(error, tx.Refused):
                self.refused += 1
                print(f"refused {what}: {error}")
            else:
                self.failures.append(f"{what}: {type(error).__name__}: {str(error)[:400]}")

    def assert_sound(self):
        if self.failures:
            pytest.fail("\n".join(self.failures), pytrace=False)
        assert self.answered > self.refused / 2


@pytest.mark.parametrize("name", DATASETS)
def test_every_way_of_running_gives_xarrays_answer(store, random, job_count, tmp_path, name):
    dataset, tally = Growing(store, name, 0), Tally()
    for _ in range(job_count // 2):
        chain, wanted = chains.draw_chain(*dataset.model(), random)
        for way in check_compute, random.choice(ALWAYS[1:]), *random.choice(OF_ONE_JOB, 2, replace=False):
            tally.check(
                f"{way.__name__} of {chain}",
                lambda way=way, chain=chain, wanted=wanted: way(after(chain, *dataset.lazy()), wanted, tmp_path),
                may_refuse=way in OF_ONE_JOB,
            )
    tally.assert_sound()


@pytest.mark.parametrize("name", DATASETS)
def test_an_ingest_between_the_steps_is_in_the_answer(store, random, job_count, tmp_path, name):
    tally = Tally()
    for number in range(job_count // 4):
        dataset = Growing(store, name, KEPT_BACK) if number % KEPT_BACK == 0 else dataset  # noqa: F821
        chain, old = chains.draw_chain(*dataset.model(), random)
        cut, (x, names), way = random.integers(len(chain) + 1), dataset.lazy(), random.choice(ALWAYS + OF_ONE_JOB)
        x = after(chain[:cut], x, names)
        dataset.grow()
        try:
            answers = [after(chain, *dataset.model())]
        except (KeyError, ValueError):
            continue
        # Steps that were picked by their position stay the same ones.
        answers += [old] * any("isel(time" in step for step in chain)

        def check(x=x, rest=chain[cut:], names=names, way=way, answers=answers):
            try:
                way(after(rest, x, names), answers[-1], tmp_path)
            except (AssertionError, KeyError):
                way(after(rest, x, names), answers[0], tmp_path)

        tally.check(f"{way.__name__} of {chain[:cut]}, an ingest, and {chain[cut:]}", check, may_refuse=True)
    tally.assert_sound()


@pytest.mark.parametrize("name", DATASETS)
def test_a_saved_result_goes_on_as_the_values_would(store, random, job_count, tmp_path, name):
    dataset, tally = Growing(store, name, 0), Tally()
    for _ in range(job_count // 4):
        (plain, names), (lazy, own) = dataset.model(), dataset.lazy()
        first = random.choice(
            [
                "x.mean('time')",
                "x.sel(time=slice('2000', '2030')).resample(time='MS').max()",
                "x.round()",
                "x.max('lon')",
            ]
        )
        plain, saved = value_of(first, plain[["pr", "v"]], names), f"saved_{next(NUMBERS)}"
        chain, wanted = chains.draw_chain(plain, names, random)

        def check(first=first, lazy=lazy, own=own, saved=saved, chain=chain, wanted=wanted):
            both = {key: value_of(first, lazy[key], own).save(saved + key)[key] for key in ("pr", "v")}
            x = both[chain[0][2:]] if chain[0] != "x" else both["pr"].to_dataset().assign(v=both["v"])
            check_compute(after(chain[1:], x, own), wanted, tmp_path)

        tally.check(f"{first}, a save, and {chain}", check, may_refuse=False)
    tally.assert_sound()


@pytest.mark.parametrize("name", DATASETS)
def test_a_refresh_replaces_its_own_steps_and_no_others(store, random, job_count, name):
    dataset, tally = Growing(store, name, 0), Tally()
    plain, names = dataset.model()
    months = np.unique(plain.time.dt.strftime("%Y-%m"))
    for _ in range(job_count // 4):
        selections = [f"x.sel(time=slice('{each}', '{each}'))" for each in random.choice(months, 2, replace=False)]
        chain = ["x.pr"]
        while len(chain) < 3:
            step = chains.draw_step(plain.pr, random)
            chain += [step] * ("time" not in step or "dt." in step or "'MS'" in step)

        def check(chain=chain, selections=selections, saved=f"saved_{next(NUMBERS)}"):  # noqa: B008
            try:
                parts = [after([each, *chain], plain, names) for each in selections]
            except (KeyError, ValueError, TypeError, IndexError, AttributeError):
                return
            for each in selections * all("time" in part.dims and part.size for part in parts):
                found = after([each, *chain], *dataset.lazy()).save(saved)
                if each == selections[-1]:
                    assert_same(found.compute(), xr.concat(parts, "time"), is_a_jobs=True)

        tally.check(f"saves of {selections} and {chain}", check, may_refuse=True)
    tally.assert_sound()
