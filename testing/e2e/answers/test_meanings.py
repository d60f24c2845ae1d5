"""A file's values, units and positions mean what its producer meant, or the file is refused with a remedy."""

import base64
import shutil

import eccodes
import netCDF4
import numpy as np
import pyproj
import pytest
import xarray as xr

from harness import grib
from harness.cluster import trixel
from harness.files import HOURS, Stored, write_grid, write_swath
from harness.mirror import each_of
from trixel_reference import Refused
from trixel_reference.files.formats import LIBRARY_LOCK

pytestmark = pytest.mark.usefixtures("one_jvm")

LAT, LON = [10.5, 30.5, 50.5], [10.5, 30.5, 50.5, 70.5]
NORTH, EAST, TIME = {"units": "degrees_north"}, {"units": "degrees_east"}, {"units": HOURS}
X = np.arange(12).reshape(3, 4) * 1.5
YEAR = ["2016-01-01", "2017-01-01"]


@pytest.fixture(scope="module")
def cluster_options():
    return {"sites": 1, "nodes_per_site": 1}


@pytest.fixture(scope="module")
def hard_files(real_files):
    return real_files.with_name("real-hard")


def check_cells(mirror, name, time=YEAR, positions="sum", **job):
    """Compares every variable with the reference, place by place, and returns the totals of the whole dataset."""
    variables = mirror.reference.dataset(name).schema.variables
    compute = {f"{each}_{v}": f"{each}({name}.{v})" for v in variables for each in ("sum", "count")}
    job |= {
        "from": name,
        "time": time,
        "compute": compute | {"latitudes": f"{positions}(lat)", "longitudes": f"{positions}(lon)"},
    }
    result = mirror.check(job | {"group": {"degrees": 2}})["expected"]
    return {entry: np.nansum(values) for entry, values in result.values.items()}


def refused_at_creation(mirror, file, **options):
    return mirror.cluster.call("dataset", "create", "refused", like=file, **options).failed()


def refused_at_ingest(mirror, name, file):
    with pytest.raises(Refused):
        mirror.reference.ingest(name, file)
    return mirror.cluster.call("ingest", name, file).failed()


def stored(dtype, values, **attributes):
    """The rest of the cells hold the last value."""
    return Stored(np.pad(np.array(values, dtype), (0, 12 - len(values)), "edge").reshape(1, 3, 4), attributes)


def save(data, path, **options):
    with LIBRARY_LOCK:
        data.to_netcdf(path, **options)
    return path


@pytest.mark.parametrize("mark", ["-9999 over land", "-99,9"])
def test_a_mark_for_missing_values_that_is_not_understood_is_refused(mirror, tmp_path, mark):
    file = write_grid(tmp_path / "a.nc", LAT, LON, [0], {"v": stored("f4", [5, -9999], missing_value=mark)})
    assert "not plain numbers" in refused_at_creation(mirror, file)


def test_a_constant_field_in_complex_packing_is_not_scaled(mirror, tmp_path):
    """Twelve times 273.5, from NCEP's g2c 1.7.0: template 5.3 with no groups, and a decimal scale of 2."""
    message = base64.b64decode(
        "R1JJQgAAAAIAAAAAAAAAzwAAABUBAAcAAAIBAQfkAQUMAAAAAQAAAEgDAAAAAAwAAAAABgAAAAAAAAAAAAAAAAAAAAAAAAQAAAADAAAA"
        "AAAAAAAAtxsAATEtADAAmJaAAV7zwAAPQkAAD0JAAAAAACIEAAAAAAAAAgBgAAAAAQAAAAABAAAAAAD/AAAAAAAAAAAxBQAAAAwAA0OI"
        "wAAAAAACAAABAAAAAAAAAAAAAAAAAAAAAAAAAAEAAAAAAAIAAAAABgb/AAAABQc3Nzc3"
    )
    mirror.load("constant", grib.write(tmp_path / "constant.grib2", message))
    assert check_cells(mirror, "constant", ["2020-01-01", "2021-01-01"])["sum_temperature"] == 12 * 273.5


def test_a_grib_interval_with_two_dates_is_refused(mirror, tmp_path):
    with LIBRARY_LOCK:
        handle = eccodes.codes_new_from_message(grib.rain(X, "0-6"))
        eccodes.codes_set(handle, "dataDate", 20160102)
        redated = grib.write(tmp_path / "redated.grib2", eccodes.codes_get_message(handle))
        eccodes.codes_set(handle, "stepRange", "0-6")
        mended = grib.write(tmp_path / "mended.grib2", eccodes.codes_get_message(handle))
    mirror.load("redated", mended)
    assert "stepRange" in mirror.cluster.call("ingest", "redated", redated).failed()
    assert check_cells(mirror, "redated", ["2016-01-02", "2016-01-03"])["count_total_precipitation"] == 12


def test_a_granule_is_not_deleted_in_vain_by_its_path(mirror, tmp_path):
    file = write_swath(tmp_path / "orbit.nc", LAT, LAT, [0, 1, 2], {"v": np.ones(3)})
    mirror.load("by_path", file)
    assert "base name" in mirror.cluster.call("delete", "by_path", granule=file).failed()


def test_values_are_those_that_the_producer_meant(mirror, tmp_path):
    # Each variable, with the sum and the count of its values, worked by hand.
    cases = {
        "float_range": (stored("i2", [0, 26, 100, -1, 101], scale_factor=0.25, valid_range=[0.0, 25.0]), 31.5, 3),
        "listed_marks": (stored("f4", [5, -9999, -8888], missing_value="-9999, -8888"), 5, 1),
        "fortran_mark": (stored("f4", [5, 1e20], missing_value="1.0D+20"), 5, 1),
        "listed_range": (stored("f4", [5, -1, 101], valid_range="0 100"), 5, 1),
        "paired_range": (stored("f4", [5, -91, 91], valid_range="-90,90"), 5, 1),
        "dated_bound": (stored("f4", [5, np.nan], valid_min="1970-01-01"), 5, 1),
        "worded_range": (stored("i2", [20, -4, 101], scale_factor=0.25, valid_range="0.0 to 25.0"), 5, 1),
        "integer_range": (stored("i2", [0, 25, 26], scale_factor=0.25, valid_range=np.int16([0, 25])), 6.25, 2),
        "mixed_ends": (stored("i4", [3, 4, 9, 10], add_offset=100.0, valid_min=104.0, valid_max=np.int32(9)), 213, 2),
        "negative_scale": (stored("i1", [-4, -9, 1], scale_factor=-0.5, valid_range=np.float32([0, 4])), 2, 1),
        "not_packed": (stored("i2", [1, 2, 3], valid_range=[1.0, 2.0]), 3, 2),
        "packed_float": (stored("f4", [2, 30], scale_factor=0.5, valid_range=np.float32([0, 25])), 1, 1),
        "aura": (stored("i2", [4, -99], MissingValue=np.int16(-99), ScaleFactor=0.5, Offset=0.0, Units="DU"), 2, 1),
        "gpm": (stored("f4", [3, -9999.9], CodeMissingValue="-9999.9"), 3, 1),
        "NS_CSF_height": (stored("f4", [3, -1111.1], CodeMissingValue="-9999.9"), 3, 1),
        "NS_CSF_flag": (stored("i4", [1, -1111], CodeMissingValue="-9999"), 1, 1),
        "echo": (stored("u1", [100, 0, 255], gain=0.5, offset=-32.0, nodata=255.0, undetect=0.0), 18, 1),
        "radar_rain": (stored("u1", [100, 0, 255], gain=0.5, offset=0.0, nodata=255.0, undetect=0.0), 50, 2),
        "modis": (
            stored("i2", [12000, 1], scale_factor=0.01, add_offset=-15000.0, _FillValue=1, Geolocation_Pointer="x"),
            270,
            1,
        ),
    }
    mirror.load(
        "meant",
        write_grid(tmp_path / "a.nc", LAT, LON, [0], {name: case[0] for name, case in cases.items()}),
        valid_range="applied",
    )
    totals = check_cells(mirror, "meant")
    assert {name: (totals[f"sum_{name}"], totals[f"count_{name}"]) for name in cases} == {
        name: case[1:] for name, case in cases.items()
    }
    assert "aura [DU]" in mirror.cluster.call("dataset", "show", "meant").succeeded().stdout


def test_packing_that_products_apply_differently_is_refused(mirror, tmp_path):
    cases = {
        "hdf4": ({"scale_factor": 0.002, "add_offset": 0.49, "calibrated_nt": 5}, "write it as floats"),
        "divisor": ({"scale_factor": 10000.0, "calibrated_nt": 5}, "write it as floats"),
        "slope": ({"Slope": 0.1, "Intercept": 0.0}, "scale_factor and add_offset"),
        "offset": ({"ScaleFactor": 0.1, "Offset": 5.0}, "scale_factor and add_offset"),
    }

    def check(name):
        file = write_grid(tmp_path / f"{name}.nc", LAT, LON, [0], {"x": stored("i2", [1], **cases[name][0])})
        assert cases[name][1] in refused_at_creation(mirror, file)

    each_of(cases, check)


def step(hour, bounds=None, attributes=None, **scalars):
    axes = {"time": ("time", [float(hour)], TIME), "lat": ("lat", LAT, NORTH), "lon": ("lon", LON, EAST)}
    data = xr.Dataset({"x": (("time", "lat", "lon"), [X + hour], attributes)}, axes | scalars)
    if bounds:
        data["bounds"] = (("time", "end"), [bounds])
        data.time.attrs["bounds"] = "bounds"
    return data


def levels(hour, dtype="f8", **attributes):
    data = step(hour).expand_dims(lev=np.array([0.494025, 10], dtype))
    data.lev.attrs = attributes
    return data


def members(hour, labels):
    return step(hour).expand_dims(member_id=labels.split(", "))


SUM = {"cell_methods": "area: mean time: sum"}
HEIGHT = {"standard_name": "height", "units": "m"}
# How to make a file from an hour and a value, two values, and how the refusal must name them.
OTHER_SERIES = {
    "level": (lambda hour, value: step(hour, height=((), value, HEIGHT)), 2.0, 10.0, "height = {:g} m"),
    "member": (lambda hour, value: step(hour, number=value), 1, 2, "number = {}"),
    "unlisted": (lambda hour, value: step(hour).assign(realization=value), 1, 2, "realization = {}"),
    "unknown_kind": (lambda hour, value: step(hour, threshold=value), 0.1, 0.2, "threshold = {}"),
    "named_member": (lambda hour, value: step(hour, member_id=value), "r1i1", "r2i1", "member_id = {}"),
    "classic_text": (lambda hour, value: step(hour, scenario=value), "low", "high", "scenario = {}"),
    "cmip": (lambda hour, value: step(hour).assign_attrs(variant_label=value), "r1", "r2", "variant_label = {}"),
    "short_axis": (lambda hour, value: step(hour).expand_dims(plev=[value]), 500.0, 850.0, "plev = [{}]"),
    "text_axis": (lambda hour, value: step(hour).expand_dims(run=[value]), "one", "two", "run = {}"),
    "physics": (
        lambda hour, value: step(hour).assign_attrs(realization=1, physics_version=value),
        1,
        2,
        "physics_version = {}",
    ),
    "driving_member": (
        lambda hour, value: step(hour).assign_attrs(driving_variant_label=value),
        "r1",
        "r2",
        "label = {}",
    ),
    "model": (lambda hour, value: step(hour).assign_attrs(variant_label="r1", source_id=value), "A", "B", "id = {}"),
    "statistic": (
        lambda hour, value: step(hour, None, {"cell_methods": f"time: {value}"}),
        "minimum",
        "maximum",
        "statistic = {}",
    ),
    "step_type": (lambda hour, value: step(hour, None, {"GRIB_stepType": value}), "avg", "max", "Type = {}"),
    "cut_band": (lambda hour, value: step(hour, None, {"NETCDF_DIM_lev": value}), 500, 850, "lev = {}"),
    "level_units": (lambda hour, value: levels(hour, units=value), "hPa", "Pa", "({})"),
    "labels": (members, "r1, r2", "r3, r4", "({})"),
    "chars_labels": (members, "r1, r10", "r1, r11", "({})"),
    "classic_labels": (members, "r1, r2", "r2, r1", "({})"),
    "length": (lambda hour, value: step(hour, [hour - value, hour], SUM), 6, 12, "over {}h"),
    "converted_grib": (
        lambda hour, value: step(hour, None, {"GRIB_stepType": "accum"}, step=value),
        6,
        12,
        "step = {}",
    ),
}


def first_layer(mirror, name):
    further = mirror.reference.dataset(name).schema.variables["x"].further
    return {"select": {name: {axis: values[0] for axis, values in further.items()}}} if further else {}


def test_another_member_level_or_length_is_refused_and_changes_nothing(mirror, tmp_path):
    def check(name):
        make, own, other, wording = OTHER_SERIES[name]
        format = {"classic": "NETCDF3_CLASSIC", "chars": "NETCDF4_CLASSIC"}.get(name.split("_")[0], "NETCDF4")
        first, second, stranger = (
            save(make(hour, value), tmp_path / f"{name}-{hour}-{value}.nc", format=format)
            for hour, value in [(12, own), (24, own), (24, other)]
        )
        mirror.load(name, first, second, totals="per-step")
        message = refused_at_ingest(mirror, name, stranger)
        assert wording.format(own) in message and wording.format(other) in message, message
        assert check_cells(mirror, name, **first_layer(mirror, name))["count_x"] == 24

    each_of(OTHER_SERIES, check)
    assert "at height = 2 m" in mirror.cluster.call("dataset", "show", "level").succeeded().stdout
    assert mirror.cluster.json("dataset", "show", "length")["accumulation"] == "6h"


@pytest.mark.filterwarnings("ignore::UserWarning", "ignore::FutureWarning")
def test_zarr_of_other_members_is_refused(mirror, tmp_path):
    def store(name, hour, labels):
        version, dtype, count = cases[name]
        data = step(hour).expand_dims(member_id=np.array(labels.split(), dtype))
        path = tmp_path / f"{name}{hour}.zarr"
        (data if count > 1 else data.isel(member_id=0)).to_zarr(path, zarr_format=version)
        return path

    def check(name):
        mirror.load(name, *files[name][:2])
        message = refused_at_ingest(mirror, name, files[name][2])
        assert "r1i1" in message and "r3i1" in message, message

    kinds = [(version, dtype, count) for version in (2, 3) for dtype in "UO" for count in (1, 2)]
    cases = {"zarr{}{}{}".format(*kind): kind for kind in kinds}
    series = [(1, "r1i1 r2"), (2, "r1i1 r2"), (3, "r3i1 r2")]
    files = {name: [store(name, *each) for each in series] for name in cases}
    each_of(cases, check)


def test_long_labels_that_begin_alike_are_told_apart(mirror, tmp_path):
    own, other = (save(step(1, scenario="a" * 300 + end), tmp_path / f"{end}.nc") for end in "bc")
    mirror.load("long_label", own)
    assert "scenario = aaa" in refused_at_ingest(mirror, "long_label", other)


def test_a_row_of_characters_too_long_for_a_label_is_not_read(tmp_path):
    path = save(step(1), tmp_path / "a.nc")
    with LIBRARY_LOCK, netCDF4.Dataset(path, "a") as file:
        file.createDimension("letter", (1 << 20) + 1)
        file.createVariable("member", "S1", ("letter",), zlib=True)[:] = np.full((1 << 20) + 1, b"a")
    assert trixel("inspect", path, json=True).json()["variables"][0]["scalars"] == []


def test_what_differs_within_one_series_is_accepted(mirror, tmp_path):
    def forecast(hour):
        issued = ((), hour - 6.0, TIME | {"standard_name": "forecast_reference_time"})
        return step(hour, issued=issued, lead=((), hour, {"standard_name": "forecast_period", "units": "hours"}))

    def days(*edges):
        return [step(24 * start, [24 * start, 24 * end], SUM) for start, end in zip(edges, edges[1:], strict=False)]

    series = {
        "months": days(0, 31, 60, 91, 121),
        "dekads": days(0, 10, 20, 31, 41, 51, 60),
        "means": [step(hour, [0, hour], {"cell_methods": "time: mean"}) for hour in (6, 12)],
        "forecasts": [forecast(12), forecast(24)],
        "orbits": [
            step(hour, orbit_number=hour).assign(sun_distance=((), hour / 10, {"units": "au"})) for hour in (1, 2)
        ],
        "widths": [step(1, sigma=np.float32(0.995)), step(2, sigma=0.995)],
        "spellings": [levels(1, "f4", units="millibars"), levels(2, units="hPa"), levels(3)],
        "anomalies": [step(24 * day, dayofyear=day + 1) for day in (0, 1)],
        "scenario": [
            step(hour).assign_attrs(variant_label="r1", experiment_id=run)
            for hour, run in [(1, "historical"), (2, "ssp585")]
        ],
    }

    def check(name):
        mirror.load(name, *(save(data, tmp_path / f"{name}{i}.nc") for i, data in enumerate(series[name])))
        assert check_cells(mirror, name, **first_layer(mirror, name))["count_x"] == 12 * len(series[name])

    each_of(series, check)


def test_running_totals_in_one_file_are_refused(mirror, tmp_path):
    totals = xr.concat([step(hour, [0, hour], SUM) for hour in (6, 12)], "time")
    assert "over 6h and over 12h" in refused_at_creation(mirror, save(totals, tmp_path / "a.nc"))
    converted = xr.concat([step(hour, None, {"GRIB_stepType": "accum"}) for hour in (6, 12)], "time")
    converted = converted.assign_coords(step=("time", [6, 12], {"standard_name": "forecast_period", "units": "hours"}))
    assert "running totals" in refused_at_creation(
        mirror, save(converted.swap_dims(time="step"), tmp_path / "b.nc"), time=["time"]
    )


def test_grib_of_another_member_level_or_length_is_refused(mirror, tmp_path):
    def isobaric(level):
        return grib.message(X, typeOfLevel="isobaricInhPa", level=level)

    def soil(bottom):
        surfaces = {
            "typeOf{}FixedSurface": (106, 106),
            "scaleFactorOf{}FixedSurface": (0, 0),
            "scaledValueOf{}FixedSurface": (0, bottom),
        }
        return grib.message(
            X,
            **{
                key.format(which): pair[i]
                for key, pair in surfaces.items()
                for i, which in enumerate(["First", "Second"])
            },
        )

    def local(centre):
        return grib.message(X, centre=centre, parameterCategory=1, parameterNumber=193)

    cases = {
        "grib_layer": (soil(1), soil(2), "layer_1", "layer_2"),
        "grib_error": (grib.message(X), grib.message(X, typeOfGeneratingProcess=7), "temperature_error"),
        "grib_centre": (local(7), local(98), "centre = 7", "centre = 98"),
        "grib_member": (grib.rain(X, "0-6", member=1), grib.rain(X + 1, "0-6", member=2), "= 1", "= 2"),
        "grib_control": (grib.rain(X, "0-6"), grib.rain(X + 1, "0-6", member=0), "no scalar", "= 0"),
        "grib_level": (isobaric(850), isobaric(500), "85000", "50000"),
        "grib_length": (grib.rain(X, "6-12"), grib.rain(X + 1, "0-12"), "6h", "12h"),
        "grib_chosen": (grib.rain(X, "6-12") + grib.rain(X, "0-12"), grib.rain(X + 1, "0-12"), "6h", "12h"),
    }

    def check(name):
        own, other, *values = cases[name]
        options = {"accumulation": "6h"} if name == "grib_chosen" else {}
        mirror.load(name, grib.write(tmp_path / name, own), **options)
        message = refused_at_ingest(mirror, name, grib.write(tmp_path / f"{name}-other", other))
        assert all(value in message for value in values), message
        check_cells(mirror, name)

    each_of(cases, check)


def test_grib_is_read_as_eccodes_reads_it(mirror, tmp_path):
    holes = np.where(X % 2, X, np.nan)
    files = {
        "header": [b"Subject: GRIB data, bulletin 7777\r\n" * 40, grib.message(X)],
        "westward": [grib.message(holes, westward=True)],
        "northward": [grib.message(holes, northward=True)],
        "by_column": [grib.message(holes, jPointsAreConsecutive=1)],
        "seconds": [grib.message(X, second=38)],
        "rate": [grib.rain(X, "0-2", number=52)],
    }

    def check(name):
        mirror.load(name, grib.write(tmp_path / name, *files[name]))
        check_cells(mirror, name, ["2016-01-01T00:00:38" if name == "seconds" else YEAR[0], YEAR[1]])

    each_of(files, check)
    assert mirror.cluster.json("dataset", "show", "seconds")["first_time"] == "2016-01-01T00:00:38Z"
    assert "total_precipitation_rate [kg m-2]" in mirror.cluster.call("dataset", "show", "rate").succeeded().stdout
    assert "missing_value" in refused_at_creation(mirror, grib.write(tmp_path / "m", grib.message(X, discipline=209)))


def test_a_rate_that_was_accumulated_before_conversion_has_an_amount_s_units(mirror, tmp_path):
    file = save(step(6, None, {"GRIB_stepType": "accum", "units": "W m**-2"}), tmp_path / "a.nc")
    assert mirror.cluster.json("inspect", file, totals="per-step")["variables"][0]["units"] == "J m**-2"


SPHERE, ELLIPSOID = {"earth_radius": 6371229.0}, {"semi_major_axis": 6378137.0, "inverse_flattening": 298.257223563}
ORIGIN = {"latitude_of_projection_origin": 40.0, "longitude_of_projection_origin": -95.0}
CONE = {
    "latitude_of_projection_origin": 40.0,
    "longitude_of_central_meridian": -95.0,
    "standard_parallel": [30.0, 60.0],
}
POLE = {"latitude_of_projection_origin": -90.0, "straight_vertical_longitude_from_pole": 20.0}
VIEW = {"longitude_of_projection_origin": -75.0, "perspective_point_height": 35786023.0}
ROTATED = {"grid_north_pole_latitude": 39.25, "grid_north_pole_longitude": -162.0}
SCALED = {"scale_factor_at_projection_origin": 0.997}
MAPPINGS = [
    ("geostationary", VIEW | ELLIPSOID | {"sweep_angle_axis": "x"}, "rad"),
    ("geostationary", VIEW | ELLIPSOID | {"sweep_angle_axis": "y"}, "m"),
    ("lambert_conformal_conic", CONE | SPHERE, "km"),
    ("lambert_conformal_conic", CONE | ELLIPSOID | {"false_easting": 4e5, "false_northing": -3e5}, "m"),
    ("albers_conical_equal_area", CONE | SPHERE, "m"),
    ("albers_conical_equal_area", CONE | ELLIPSOID, "m"),
    ("polar_stereographic", POLE | ELLIPSOID | {"standard_parallel": -71.0}, "m"),
    ("polar_stereographic", POLE | ELLIPSOID | {"scale_factor_at_projection_origin": 0.994}, "m"),
    ("stereographic", ORIGIN | SPHERE | {"scale_factor_at_projection_origin": 0.99}, "km"),
    ("lambert_azimuthal_equal_area", ORIGIN | SPHERE, "m"),
    ("mercator", {"longitude_of_projection_origin": 175.0, "standard_parallel": 20.0} | SPHERE, "m"),
    ("sinusoidal", {"longitude_of_projection_origin": 10.0} | SPHERE, "m"),
    ("sinusoidal", {"longitude_of_projection_origin": 180.0} | SPHERE, "m"),
    ("rotated_latitude_longitude", ROTATED, "degrees"),
]


def image(**more):
    """Seen by a satellite whose own position is in the file, as GOES's is."""
    platform = {
        "subpoint_lat": ((), 0.0, NORTH),
        "subpoint_lon": ((), -75.0, EAST),
        "pixels": ((), 12, {"units": "count"}),
    }
    return xr.Dataset({"v": (("y", "x"), X)} | platform | more, {"time": ((), 1.0, TIME | {"standard_name": "time"})})


def projected(name, parameters, units):
    reach = {"rad": 0.12, "m": 2e6, "km": 2e3, "degrees": 20}[units]
    data = image(crs=((), 0, parameters | {"grid_mapping_name": name}))
    data.v.attrs["grid_mapping"] = "crs"
    for axis, rotated in [("x", "grid_longitude"), ("y", "grid_latitude")]:
        standard_name = rotated if units == "degrees" else f"projection_{axis}_coordinate"
        values = np.linspace(-reach, 0.9 * reach, data.sizes[axis])
        data = data.assign_coords({axis: (axis, values, {"units": units, "standard_name": standard_name})})
    return data


def test_a_grid_mapping_gives_the_positions_that_proj_does(mirror, tmp_path):
    def check(index):
        mirror.load(f"map{index}", save(projected(*MAPPINGS[index]), tmp_path / f"{index}.nc"))
        # The first has a corner beyond the Earth's edge.
        assert 8 <= check_cells(mirror, f"map{index}")["count_v"] <= (11 if index == 0 else 12)

    each_of(range(len(MAPPINGS)), check)


def test_rotated_axes_with_the_units_of_true_ones_are_rotated(mirror, tmp_path):
    data = projected(*MAPPINGS[-1]).rename(x="rlon", y="rlat").drop_vars(["subpoint_lat", "subpoint_lon"])
    data.rlat.attrs, data.rlon.attrs = NORTH, EAST
    mirror.load("rotated", save(data, tmp_path / "a.nc"))
    assert check_cells(mirror, "rotated")["latitudes"] > 12 * 40


def radar(moving=()):
    shape = [3] * len(moving)
    site = {"latitude": (moving, np.full(shape, 36.5), NORTH), "longitude": (moving, np.full(shape, -97.5), EAST)}
    rays = {"time": ("time", [0.0, 1, 2], TIME), "range": [100.0, 200, 300, 400], "azimuth": ("time", [0.0, 120, 240])}
    return xr.Dataset({"DBZ": (("time", "range"), X), "nyquist_velocity": ("time", X[:, 0])} | site, rays)


def test_what_is_not_the_cells_position_is_refused(mirror, tmp_path):
    scans = {"sat_lat": ("y", LAT, NORTH), "sat_lon": ("y", LON[:3], EAST), "time": ("y", [0.0, 1, 2], TIME)}
    pole = ((), 0, ROTATED | {"grid_mapping_name": "rotated_latitude_longitude"})
    cases = {
        "radar": (radar(), {}, "platform's position"),
        "ship_radar": (radar(("time",)), {}, "platform's position"),
        "named_radar": (radar(), {"latitude": "latitude", "longitude": "longitude", "variables": ["DBZ"]}, "Py-ART"),
        "image": (image(), {}, "platform's position"),
        "ground_track": (xr.Dataset({"v": (("y", "x"), X)} | scans), {}, "platform's position"),
        "no_earth": (projected("lambert_conformal_conic", CONE, "m"), {}, "has no earth_radius"),
        "scaled": (projected("lambert_conformal_conic", CONE | SPHERE | SCALED, "m"), {}, "has a scale_factor"),
        "named_axes": (projected(*MAPPINGS[-1]), {"latitude": "y", "longitude": "x"}, "axis of a map"),
        "maybe_rotated": (step(0, None, {"grid_mapping": "pole"}).assign(pole=pole), {}, "may be rotated"),
        "west": (
            step(0).assign_coords(lon=("lon", LON, {"units": "degrees_west", "standard_name": "longitude"})),
            {},
            "Change its sign",
        ),
        "text_time": (step(0).assign(Times=("time", ["1 Jan 2016"])), {"time": ["Times"]}, "as numbers"),
    }

    def check(name):
        data, options, remedy = cases[name]
        message = refused_at_creation(mirror, save(data, tmp_path / f"{name}.nc"), **options)
        assert remedy in message, message

    each_of(cases, check)


def test_of_two_pairs_of_positions_the_listed_one_serves(mirror, tmp_path):
    pairs = {
        f"{axis}_{point}": (("y", "x"), X + shift, units)
        for point, shift in [("t", 0), ("u", 1)]
        for axis, units in [("lat", NORTH), ("lon", EAST)]
    }
    data = image(**pairs).drop_vars(["subpoint_lat", "subpoint_lon"])
    data.v.encoding["coordinates"] = "lat_u lon_u time"
    mirror.load("staggered", save(data, tmp_path / "a.nc"), variables=["v"])
    assert check_cells(mirror, "staggered")["latitudes"] == (X + 1).sum()


def test_indices_called_lat_and_lon_yield_to_true_positions(mirror, tmp_path):
    true = {"XLAT": (("lat", "lon"), X + 40, NORTH), "XLON": (("lat", "lon"), X, EAST)}
    data = step(0).drop_vars(["lat", "lon"]).assign_coords(lat=range(3), lon=range(4)).assign(true)
    mirror.load("indexed", save(data, tmp_path / "a.nc"))
    assert check_cells(mirror, "indexed")["latitudes"] == (X + 40).sum()


def test_a_station_s_profiles_are_at_the_station(mirror, tmp_path):
    mirror.load("ceilometer", save(radar().drop_vars(["azimuth", "nyquist_velocity"]), tmp_path / "a.nc"))
    assert check_cells(mirror, "ceilometer", select={"ceilometer": {"range": 200}})["count_DBZ"] == 3


def test_a_downward_radar_s_bins_are_at_their_footprint(mirror, tmp_path):
    footprints = {"lat": (("time", "ray"), X, NORTH), "lon": (("time", "ray"), X, EAST)}
    data = radar().drop_vars(["latitude", "longitude", "nyquist_velocity"]).assign(footprints)
    mirror.load("downward", save(data.assign(DBZ=data.DBZ.expand_dims(ray=4)), tmp_path / "a.nc"))
    assert check_cells(mirror, "downward", select={"downward": {"range": 200}})["count_DBZ"] == 12


def test_real_projected_files(mirror, hard_files):
    mirror.load("goes", hard_files / "20171025_2056.Cloud_Top_Height.nc")
    # PROJ errs by 1e-11 degrees here, enough to round two latitudes the other way, so their sums cannot be compared.
    assert check_cells(mirror, "goes", ["2017-10-25", "2017-10-26"], positions="max")["count_DQF"] == 300 * 500
    mirror.load("puerto_rico", hard_files / "GFS_Puerto_Rico_191km_20090729_0000.nc")
    totals = check_cells(
        mirror, "puerto_rico", ["2009-07-01", "2009-09-01"], select={"puerto_rico": {"isobaric1": 850}}
    )
    assert totals["count_Temperature_isobaric"] == 20 * 39 * 45


def test_the_remedy_for_a_mapping_that_is_not_computed_can_be_followed(mirror, tmp_path):
    data = projected("vertical_perspective", ORIGIN | ELLIPSOID | {"perspective_point_height": 2e7}, "m")
    assert "pyproj" in refused_at_creation(mirror, save(data, tmp_path / "refused.nc"))
    crs = pyproj.CRS.from_cf(data.crs.attrs)
    lon, lat = pyproj.Transformer.from_crs(crs, crs.geodetic_crs, always_xy=True).transform(
        *np.meshgrid(data.x, data.y)
    )
    data = data.assign(lat=(("y", "x"), lat, NORTH), lon=(("y", "x"), lon, EAST))
    mirror.load("followed", save(data, tmp_path / "a.nc"))
    assert check_cells(mirror, "followed")["latitudes"] == pytest.approx(lat.sum())


def test_a_real_forecast_split_by_length(mirror, real_files, tmp_path):
    with LIBRARY_LOCK, next(real_files.glob("GFS_*")).open("rb") as file:
        while handle := eccodes.codes_grib_new_from_file(file):
            grib.write(tmp_path / eccodes.codes_get(handle, "stepRange"), eccodes.codes_get_message(handle))
            eccodes.codes_release(handle)
    mirror.load("gfs", tmp_path / "0-6", tmp_path / "6-12")
    assert "over 12h" in refused_at_ingest(mirror, "gfs", tmp_path / "0-12")
    check_cells(mirror, "gfs", ["2022-06-27", "2022-06-28"])


def test_a_real_radar_s_flag_for_no_rain_is_no_height(mirror, real_files):
    options = {"variables": ["heightBB"], "latitude": "NS/Latitude", "longitude": "NS/Longitude"}
    mirror.load("bright_band", next(real_files.glob("2A-CS*")), **options)
    totals = check_cells(mirror, "bright_band", ["2014-12-06", "2014-12-07"])
    assert totals["count_heightBB"] < 136 * 49 and totals["sum_heightBB"] > 0


def test_a_real_model_at_another_height(mirror, real_files, tmp_path):
    mirror.load("cordex", next(real_files.glob("tas_ANT*")))
    other = shutil.copyfile(next(real_files.glob("tas_ANT*")), tmp_path / "a.nc")
    with LIBRARY_LOCK, netCDF4.Dataset(other, "a") as file:
        file["height"][...] = 10
    assert "height = 10 m" in refused_at_ingest(mirror, "cordex", other)


def test_real_files_of_each_kind_are_stored(mirror, hard_files):
    cells = {"*.rad.bewid.*": 5 * 360 * 960, "*.xz": 451 * 900, "*.tif": 352 * 349, "*.he2": 203 * 135, "*.he5": 3495}
    cells |= {"*.grib1": 5248, "ens_*": 6, "cosmo.*": 421 * 461, "lambert.*": 958_001, "ukv_*": 88_530, "icon_*": 1600}
    for number, (pattern, count) in enumerate(cells.items()):
        file, name = next(hard_files.glob(pattern)), f"kind{number}"
        mirror.cluster.call("dataset", "create", name, like=file, timeless=pattern == "*.tif" or None).succeeded()
        assert mirror.cluster.json("ingest", name, file)["cells"] == count, pattern
