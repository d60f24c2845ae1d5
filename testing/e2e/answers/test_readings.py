"""A dataset has one stored reading. Each doubt is refused with a remedy, which gives the value worked by hand."""

import re

import numpy as np
import pytest
import xarray as xr

from harness.cluster import trixel
from harness.mirror import each_of
from harness.samples import CUBE, ask, grid, load, save

pytestmark = pytest.mark.usefixtures("one_jvm")

ONES = np.ones((1, 2, 2))


@pytest.fixture(scope="module")
def cluster_options():
    return {"sites": 1, "nodes_per_site": 1}


def test_whatever_nothing_explains_is_asked_about_and_the_last_remedy_works(tmp_path):
    degrees, lines = {"units": "degrees"}, ("y", "x")
    seen = {"units": "hours since 2020-01-01", "long_name": "time of observation"}
    cases = {
        "pas": grid(ONES, pas=0.5),
        "per": grid(ONES.astype("i2"), per=np.int32(4)),
        "datum": grid(ONES.astype("i2"), datum="273.15"),
        "echeance": grid(ONES).assign(echeance=48),
        "niveau": grid(ONES).assign(niveau=("time", [850])),
        "facteur": grid(ONES.astype("i2")).assign_attrs(facteur=0.5),
        "vorlauf": grid(ONES).assign(
            vorlauf=((), 48, {"units": "hours"}), time=("time", [0], {"units": seen["units"]})
        ),
        "phi": grid(ONES, coordinates="phi"),
        "seen": grid(ONES).assign(seen=(CUBE, 9 * ONES, seen)),
    }

    def check(name):
        file = save(cases[name], tmp_path / f"{name}.nc")
        assert f"`--ignore {name}`" in trixel("inspect", file).failed()
        trixel("inspect", file, ignore=name).succeeded()

    each_of(cases, check)
    assert (
        trixel("inspect", tmp_path / "seen.nc", time="seen", json=True).json()["first_time"] == "2020-01-01T09:00:00Z"
    )
    assert "must name" in trixel("inspect", tmp_path / "pas.nc", ignore="*").failed()

    arrays = {"p": {"units": "degrees_north"}, "q": {"units": "degrees_east"}, "phi": degrees, "lam": degrees, "v": {}}
    file = save(xr.Dataset({name: (lines, ONES[0], given) for name, given in arrays.items()}), tmp_path / "a.nc")
    assert "among lam, phi" in trixel("inspect", file, timeless=True).failed()
    assert (
        trixel("inspect", file, timeless=True, latitude="phi", longitude="lam", json=True).json()["latitude"] == "phi"
    )


def test_a_file_without_a_time_is_timeless_only_if_the_user_says_so(tmp_path):
    file = save(grid(ONES).isel(time=0, drop=True).assign_attrs(comment="The 2019 harvest"), tmp_path / "a.nc")
    assert "--timeless" in trixel("inspect", file).failed()
    assert trixel("inspect", file, timeless=True, json=True).json()["time"] == ""


def test_a_later_file_must_repeat_the_first_one_s_constants(mirror, tmp_path):
    cases = {
        "global": (lambda data, level: data.assign_attrs(niveau=level), {}),
        "described": (lambda data, level: data.assign(niveau=((), level, {"long_name": "niveau de pression"})), {}),
        "text": (lambda data, level: data.assign_attrs(niveau=f"{level} hPa"), {}),
        "steps": (lambda data, level: data.assign(niveau=("time", [level], {"units": "hPa"})), {}),
        "bare": (lambda data, level: data.assign(niveau=level), {"constant": "niveau"}),
        "attribute": (lambda data, level: data.assign(v=data.v.assign_attrs(niveau=level)), {"constant": "niveau"}),
        "new": (lambda data, level: data.assign(niveau=level) if level == 100 else data, {}),
    }

    def check(name):
        add, options = cases[name]
        *own, other = (
            save(add(grid(ONES, [hour]), level), tmp_path / f"{name}{hour}.nc")
            for hour, level in enumerate([1000, 1000.0, 100])
        )
        load(mirror, name, *own, **options)
        assert "`--ignore niveau`" in mirror.cluster.call("ingest", name, other).failed()
        assert ask(mirror, name, "count(@.v)") == [8]
        mirror.cluster.call("ingest", name, other, ignore="niveau").succeeded()

    each_of(cases, check)
    assert "no such number" in mirror.cluster.call("ingest", "bare", tmp_path / "new0.nc").failed()


def test_a_global_of_several_words_is_a_constant_if_it_speaks_of_pressure(mirror, tmp_path):
    own, other = (
        save(grid(ONES).assign_attrs(niveau_hPa=level, surface_isobare=f"{level}hPa"), tmp_path / f"{level}.nc")
        for level in (850, 500)
    )
    load(mirror, "isobaric", own)
    refusal = mirror.cluster.call("ingest", "isobaric", other).failed()
    assert "`--ignore niveau_hPa`" in refusal and "`--ignore surface_isobare`" in refusal


def test_a_packing_of_any_name_is_used_once_it_is_named_and_may_not_get_lost(mirror, tmp_path):
    counts = grid(np.int16(8 * ONES))
    cases = {
        "own_pas": lambda scale: counts.assign(v=counts.v.assign_attrs(pas=scale)),
        "global_pas": lambda scale: counts.assign_attrs(pas=scale),
        "scalar_pas": lambda scale: counts.assign(pas=scale),
    }
    lost = save(counts, tmp_path / "lost.nc")
    for name, scaled in cases.items():
        load(mirror, name, *(save(scaled(scale), tmp_path / f"{scale}.nc") for scale in (0.5, 0.25)), packing="pas")
        assert "`--packing usual`" in mirror.cluster.call("ingest", name, lost).failed()
        assert ask(mirror, name, "mean(@.v)") == [2]
        mirror.cluster.call("ingest", name, lost, packing="usual").succeeded()
    assert "names nothing" in trixel("inspect", lost, packing="pas").failed()


def test_pressure_levels_may_change_their_order_and_their_name(mirror, tmp_path):
    def file(hour, name, levels, units, **attributes):
        data = grid(ONES, [hour]).assign_coords({name: (name, levels, {"units": units})})
        data["v"] = ((name, *CUBE), np.multiply.outer(levels, ONES), attributes)
        return save(data, tmp_path / f"{hour}.nc")

    new = file(1, "pressure_level", [850.0, 200, 500], "hPa", GRIB_typeOfLevel="isobaricInhPa")
    load(mirror, "aloft", file(0, "level", np.int32([200, 500, 850]), "millibars"), new)
    for level in (200, 500, 850):
        assert ask(mirror, "aloft", "mean(@.v)", hours=2, select={"aloft": {"level": level}}) == [level, level]
    assert "700" in mirror.cluster.call("ingest", "aloft", file(2, "level", [200, 500, 700], "hPa")).failed()


def test_a_series_outlives_small_changes_by_its_producer(mirror, tmp_path):
    def file(hour):
        data = grid(ONES, [hour], actual_range=[0, hour + 1], code=167, least_significant_digit=2, vmax=9.0 + hour)
        data.attrs = {
            "product_version": 2 + hour,
            "start_orbit_number": 70 + hour,
            "data_bins": 9 + hour,
            "JULDAY": hour,
            "co2_ppm": 410 + hour,
            "nprocs": 8 + hour,
        }
        data["tsi"], data["date"] = ((), 1361 + hour, {"units": "W m-2"}), ("time", [20200101])
        data["nsteph"] = ("time", [48 * hour], {"long_name": "current timestep"})
        return save(data.rename(lat="latitude") if hour else data, tmp_path / f"{hour}.nc")

    load(mirror, "series", file(0), file(1))
    assert ask(mirror, "series", "count(@.v)") == [8]


def test_a_later_file_cannot_put_other_coordinates_in_place(mirror, tmp_path):
    def file(hour, listed):
        data = grid(ONES, [hour], coordinates=listed).drop_vars(["lat", "lon"])
        for point in "tu":
            data[f"y_{point}"] = (CUBE[1:], [[1.0, 1], [2, 2]], {"units": "degrees_north"})
            data[f"x_{point}"] = (CUBE[1:], [[3.0, 4], [3, 4]], {"units": "degrees_east"})
        return save(data, tmp_path / f"{hour}.nc")

    created = mirror.cluster.call("dataset", "create", "staggered", like=file(0, "y_t x_t")).succeeded().stdout
    assert "latitude: y_t" in created and "time: time" in created
    assert "takes the latitude from y_t" in mirror.cluster.call("ingest", "staggered", file(1, "y_u x_u")).failed()
    mirror.cluster.call("ingest", "staggered", tmp_path / "1.nc", latitude="y_u", longitude="x_u").succeeded()


def test_old_and_new_era5_are_one_series_but_an_ensemble_s_member_is_not(mirror, tmp_path):
    def new(hour, members):
        data = grid(274.5 * ONES, [hour], GRIB_totalNumber=members, GRIB_typeOfLevel="surface", GRIB_Nx=2)
        data = data.assign_coords(number=((), 0, {"standard_name": "realization"}), expver=("time", ["0001"]))
        return save(data.rename(time="valid_time"), tmp_path / f"{hour}.nc")

    old = save(grid(np.int16(1024 * ONES), scale_factor=2**-10, add_offset=270.0), tmp_path / "old.nc")
    for name, files in {"old_first": [old, new(1, 0)], "new_first": [new(1, 0), old]}.items():
        load(mirror, name, *files)
        assert ask(mirror, name, "mean(@.v)", hours=2) == [271, 274.5]
        assert "realization = 0" in mirror.cluster.call("ingest", name, new(2, 10)).failed()


def test_a_draft_leaves_open_what_it_cannot_know_and_works_once_that_is_filled_in(mirror, tmp_path):
    data = grid([[[1.0, -1], [2, -2]]], valid_min=0.0, pas=0.5, cell_methods="time: sum")
    file, draft = save(data, tmp_path / "a.nc"), tmp_path / "reading.yaml"
    assert len(trixel("inspect", file, write_reading=draft, json=True).json()["doubts"]) == 3
    mirror.cluster.call("dataset", "create", "drafted", like=file, reading=draft).failed()

    text = re.sub("(?m)^unexplained:", "packing:", draft.read_text())
    text = text.replace("v=?", "v=ignored", 1).replace('"v=?"', "{v: per-step}")
    for name, encoding in {"drafted": "utf-8-sig", "by_notepad": "utf-16"}.items():
        draft.write_text(text, encoding, newline="\r\n")
        load(mirror, name, file, reading=draft)
        assert ask(mirror, name, "min(@.v)") == [-1]


def test_a_draft_without_doubts_is_taken_as_it_stands_and_bad_readings_are_refused(tmp_path):
    file, draft = save(grid(ONES), tmp_path / "a.nc"), tmp_path / "reading.yaml"
    plain = trixel("inspect", file, write_reading=draft, json=True).json()
    assert trixel("inspect", file, reading=draft, json=True).json() == plain
    assert "is no draft" in trixel("inspect", file, write_reading=file).failed()
    bad = {"tme: t": "no reader option 'tme'", "time: a\ntime: b": "Duplicate", "- a": "lines like", "time:": "'time'"}
    for text, cause in (bad | {"totals: w=running": "'w', which the file lacks", "totals: yes": "per-step"}).items():
        draft.write_text(text)
        assert cause in trixel("inspect", file, reading=draft).failed()


def test_what_may_be_running_totals_is_asked_about(mirror, tmp_path, random):
    showers = random.exponential(size=(12, 2, 2)) * (random.random((12, 2, 2)) < 0.6)
    restarting = np.concatenate([showers[:6].cumsum(axis=0), showers[6:].cumsum(axis=0)])
    cases = {
        "marked": grid(ONES, cell_methods="time: sum"),
        "converted": grid(showers, GRIB_stepType="accum"),
        "worded": grid(ONES, description="ACCUMULATED SNOW"),
        "unmarked": grid(restarting, units="m", long_name="rain"),
        "negative": grid(-restarting, units="mm", long_name="Evaporation"),
        "unnamed": grid(restarting, units="kg m**-2"),
        "unitless": grid(restarting),
    }

    def check(name):
        file = save(cases[name], tmp_path / f"{name}.nc")
        assert "`--totals v=running`" in trixel("inspect", file).failed()
        load(mirror, name, file, totals="running", restart="6h")
        assert mirror.cluster.json("dataset", "show", name)["variables"][0]["sampling"]["method"] == "running total"
        assert ask(mirror, name, "max(@.v)") == [cases[name].v.max()]

    each_of(cases, check)
    load(mirror, "hourly", tmp_path / "marked.nc", totals="v=per-step")
    assert ask(mirror, "hourly", "sum(@.v)") == [4]
    assert (
        "dataset does not" in mirror.cluster.call("ingest", "hourly", tmp_path / "marked.nc", totals="running").failed()
    )
    for name in ("var228", "param8.1.0"):
        assert "running" in trixel("inspect", save(grid(ONES).rename(v=name), tmp_path / "coded.nc")).failed()
    sound = [
        grid(showers),
        grid(np.arange(48.0).reshape(12, 2, 2) ** 3),
        grid(showers, units="mm", long_name="rain"),
        grid(restarting, units="K"),
    ]
    sound += [grid(restarting, units="kg m-2", standard_name="surface_snow_amount")]
    for data in [*sound, grid(showers, units="kg m-2 yr-1", long_name="snow accumulation rate")]:
        trixel("inspect", save(data, tmp_path / "sound.nc")).succeeded()


def test_running_totals_are_noticed_from_file_to_file_if_the_sample_has_one_step(mirror, tmp_path):
    showers = np.float64([[[1 + hour % 2 * 5, 3], [0, 9 - hour]] for hour in range(6)])

    def files(name, values):
        steps = [grid(values[[hour]], [hour], units="mm", long_name="rain") for hour in range(6)]
        return [save(step, tmp_path / f"{name}{hour}.nc") for hour, step in enumerate(steps)]

    totals, amounts = files("total", showers.cumsum(axis=0)), files("amount", showers)
    mirror.cluster.call("dataset", "create", "stepwise", like=amounts[0]).succeeded()
    mirror.cluster.call("ingest", "stepwise", *amounts).succeeded()
    for options in ({}, {"keep_last": True}):
        assert "`--totals v=running`" in mirror.cluster.call("ingest", "stepwise", *totals, **options).failed()
    assert ask(mirror, "stepwise", "sum(@.v)") == [showers.sum()]
    mirror.cluster.call("ingest", "stepwise", *totals, totals="v=per-step").succeeded()

    mirror.cluster.call("dataset", "create", "grown", like=totals[0], totals="v=running", restart="never").succeeded()
    mirror.cluster.call("ingest", "grown", *totals).succeeded()
    assert ask(mirror, "grown", "max(@.v)") == [39]


def test_running_totals_with_bounds_are_stored_once_they_are_declared(mirror, tmp_path):
    data = grid(np.ones((3, 2, 2)).cumsum(axis=0), [6, 12, 18], cell_methods="time: sum")
    data = data.assign(ends=(("time", "end"), [[0, 6], [0, 12], [0, 18]]), t=(CUBE, np.ones((3, 2, 2))))
    data.time.attrs["bounds"] = "ends"
    assert "`--totals running`" in trixel("inspect", file := save(data, tmp_path / "a.nc")).failed()
    load(mirror, "bounded", file, totals="running")
    assert mirror.cluster.json("dataset", "show", "bounded")["reader_options"]["totals"] == "v=running"
    assert ask(mirror, "bounded", "max(@.v) + sum(@.t)") == [3 + 12]


def test_coarse_times_are_asked_about_and_rounded(mirror, tmp_path):
    hours = np.arange(6)

    def file(name, times, units):
        data = grid(np.multiply.outer(hours, ONES[0])).assign_coords(time=("time", times, {"units": units}))
        return save(data, tmp_path / f"{name}.nc")

    cases = {
        "far_days": (np.float32(7305 + hours / 24), "days since 2000-01-01"),
        "widened": (np.float32(7305 + hours / 24).astype(float), "days since 2000-01-01"),
        "near_days": (np.float32(31 + hours / 24), "days since 2019-12-01"),
        "unix": (np.float32(1577836800 + hours * 3600), "seconds since 1970-01-01"),
        "printed": (np.round(hours / 24, 4), "days since 2020-01-01"),
    }

    def check(name):
        path, draft = file(name, *cases[name]), tmp_path / f"{name}.yaml"
        assert "`--round-times 1h`" in trixel("inspect", path).failed()
        trixel("inspect", path, write_reading=draft).succeeded()
        load(mirror, name, path, reading=draft)
        assert ask(mirror, name, "mean(@.v)", hours=6) == list(hours)

    each_of(cases, check)
    trixel("inspect", tmp_path / "unix.nc", round_times="none").succeeded()
    trixel("inspect", file("quarters", np.float32(737424 + hours / 4), "days since 0001-01-01")).succeeded()
    halves = file("halves", np.float32(1051896.5 + hours), "hours since 1900-01-01")
    trixel("inspect", halves).succeeded()
    assert "too far" in trixel("inspect", halves, round_times="1h").failed()


def test_a_buoys_coarse_times_are_asked_about_and_rounded(mirror, tmp_path):
    hours = np.arange(6.0)
    coordinates = {
        "time": ("obs", np.float32(7305 + hours / 24), {"units": "days since 2000-01-01"}),
        "lat": ("obs", hours, {"units": "degrees_north"}),
        "lon": ("obs", hours, {"units": "degrees_east"}),
    }
    path = save(xr.Dataset({"v": ("obs", hours)}, coordinates), tmp_path / "buoy.nc")
    assert "`--round-times 1h`" in trixel("inspect", path).failed()
    load(mirror, "buoy", path, round_times="1h")
    assert ask(mirror, "buoy", "mean(@.v)", hours=6) == list(hours)


def test_a_mean_is_known_however_its_producer_spells_it(mirror, tmp_path):
    spellings = [{"cell_methods": text} for text in ("time: Mean", "Time: mean", "t: mean", "time: average")]
    time = "time", [1, 2, 3], {"units": "hours since 2020-01-01", "bounds": "edges"}
    for number, attributes in enumerate([*spellings, {"online_operation": "average"}, {"long_name": "Hourly mean"}]):
        data = grid(np.multiply.outer([4, 6, 5], ONES[0]), **attributes).assign_coords(time=time)
        data["edges"] = ("time", "ends"), [[0, 1], [1, 2], [2, 3]]
        load(mirror, f"spelt{number}", save(data, tmp_path / f"{number}.nc"))
        assert ask(mirror, f"spelt{number}", "mean(@.v)", hours=3) == [4, 6, 5], attributes
