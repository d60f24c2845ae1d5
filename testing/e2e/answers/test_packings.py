"""Whatever may be a packing is used or refused, and a valid range that does not fit hides no sound value."""

import netCDF4
import numpy as np
import pytest
import xarray as xr

from harness.cluster import trixel
from harness.files import Stored, write_grid

pytestmark = pytest.mark.usefixtures("one_jvm")

YEAR = ["2016-01-01", "2017-01-01"]
CF = {"scale_factor": 0.5, "add_offset": 10.0}


@pytest.fixture(scope="module")
def cluster_options():
    return {"sites": 1, "nodes_per_site": 1}


def stored(dtype, values=(100,), **attributes):
    """Six cells, of which the last values fill the rest."""
    return Stored(np.pad(np.array(values, dtype), (0, 6 - len(values)), "edge").reshape(1, 2, 3), attributes)


def write(path, variables, **layout):
    return write_grid(path, [1, 2], [3, 4, 5], [0], variables, **layout)


def sums(mirror, name, file, **options):
    """Of each variable that the dataset takes, on which the system and the reference agree."""
    variables = [each["name"] for each in mirror.cluster.json("inspect", file, **options)["variables"]]
    mirror.load(name, file, variables=variables, **options)
    compute = {each: f"sum({name}.{each})" for each in variables}
    return mirror.check({"from": name, "time": YEAR, "compute": compute})["expected"].values


DOUBTFUL = {
    "half_offset": stored("i2", scale_factor=0.01, Add_Offset=273.15),
    "half_scale": stored("i2", ScaleFactor=0.01, add_offset=273.15),
    "contradicted": stored("i2", **CF, Slope=2.0),
    "twice": stored("i2", ScaleFactor=0.5, SCALE_FACTOR=0.25),
    "by_band": stored("i2", ScaleFactor=[0.5, 0.25]),
    "floats": stored("f4", slope=0.5, intercept=3.0),
    "fits": stored("i2", BSCALE=0.5, BZERO=32768.0),
    "multiplier": stored("i4", dataMultiplier=np.int32(4)),
    "decimals": stored("i2", decimal_scale_factor=np.int32(1)),
    "equation": stored("i2", scaling_equation="0.01 * DN + 5"),
    "text": stored("i2", Scale="0.01f"),
    "comment": stored("i2", comment="Divide by 10 to get mm"),
    "formula": stored("i2", description="value = stored * 0.01 + 273.15"),
    "per_count": stored("i2", kelvin_per_count=0.01),
    "quantum": stored("i2", quantum=np.int32(250)),
    "zero": stored("i2", scale_factor=0.01, zero_level=273.15),
    "logarithm": stored("i2", **CF, scaling="logarithmic"),
    "beyond_its_type": stored("i1", data_min=200.0, data_max=330.0),
    "spanned": stored("i2", [-32000, -100, 250, 9000, 32000], physical_min=200.0, physical_max=330.0),
    "lost_its_scale": stored("i2", [0, 2731, 2900], actual_range=np.float32([0, 290])),
    "maybe_unsigned": stored("i2", valid_range=np.int32([0, 65535])),
    "maybe_unpacked": stored("i1", scale_factor=2.0, add_offset=200.0, valid_range=np.int16([100, 400])),
    "lone_bound": stored("i1", _Unsigned="true", valid_min=np.int16(-1)),
}
# Each with the sum of its values, worked by hand.
CLEAR = {
    "repeated": (stored("i2", **CF, Slope=np.float32(0.5), Intercept=10.0), 360),
    "rounded": (stored("i2", [1, 50, 100], actual_range=[1.4, 99.6]), 451),
    "flagged": (stored("i2", [-999, -998, 1, 2, 3, 4], data_min=0.0, data_max=100.0), -1987),
    "shown": (stored("i2", [1, 50, 100], display_min=10.0, display_max=20.0), 451),
    "neutral": (stored("i2", Slope=1.0, OFFSET=0.0), 600),
    "described": (stored("i2", actual_range=[0.5, 2.5], height=2.0, time_offset=1.5, code=np.int32(100)), 600),
    "noted": (
        stored("f4", multiplication_factor_to_convert_to_DU=2241.15, downscaling="BCSD v2"),
        600,
    ),
    "reanalysis": (stored("i2", **CF, unpacked_valid_range=np.float32([0, 300])), 360),
    "relief": (stored("i2", node_offset=np.int32(1), res=[0.1, 0.1], downscaling_factor=np.int32(4)), 600),
    "resolved": (stored("i2", scale_factor=0.5, resolution=0.25, comment="multiply by 0.5"), 300),
    "bytes": (stored("i1", [50, -56, 0], valid_range=np.int16([0, 255])), 250),
    "most_bytes": (stored("i1", [50, -56, -1, 0], valid_min=np.int16(0), valid_max=np.int16(250)), 250),
    "signed_bytes": (stored("i1", [50, -56, 0], _Unsigned="false", valid_range=np.int16([-100, 255])), -6),
    "signed_bounds": (stored("i1", [50, -56, -1, 0], _Unsigned="true", valid_range=np.int8([0, -2])), 250),
    "negative_bound": (stored("i1", [50, 101, 0], _Unsigned="true", valid_range=np.int16([-10, 100])), 50),
    "wide": (stored("i2", [50, -1, 0], valid_range=np.int32([0, 100_000])), 50),
}


@pytest.mark.parametrize("form", ["NETCDF4", "NETCDF3_CLASSIC", "zarr"])
def test_what_may_be_a_packing_is_left_out_until_the_user_says(mirror, tmp_path, form):
    backwards = {"backwards": stored("i1", valid_range=np.int8([0, -1]))}
    variables = DOUBTFUL | backwards | {name: case[0] for name, case in CLEAR.items()}
    file = write(tmp_path / "a.nc", variables, format=form.replace("zarr", "NETCDF4"))
    if form == "zarr":
        with xr.open_dataset(file, decode_cf=False) as data:
            data.to_zarr(file := tmp_path / "a.zarr", consolidated=False)
    assert sums(mirror, form, file) == {name: case[1] for name, case in CLEAR.items()}
    if form == "NETCDF4":
        assert trixel("inspect", file).succeeded().stdout.count("--packing usual") >= 3
        assert set(sums(mirror, "usual", file, packing="usual")) == {*CLEAR, *DOUBTFUL}


def test_a_range_of_something_else_is_no_sign_of_a_packing(mirror, tmp_path):
    counts = stored("i2", [100, 200, 300], spectral_range=[0.6, 0.7], min_snr=0.5, max_snr=3.0)
    assert sums(mirror, "other_ranges", write(tmp_path / "a.nc", {"counts": counts})) == {"counts": 1500}


def test_the_user_names_the_packing(mirror, tmp_path):
    variables = {"x": stored("i2", scale_factor=0.5, Add_Offset=3.0), "y": stored("i2", **CF)}
    file = write(tmp_path / "a.nc", variables)
    assert sums(mirror, "named", file, packing="scale_factor,Add_Offset") == {"x": 318, "y": 360}

    notes = mirror.cluster.call("dataset", "create", "partly", like=file).succeeded().stderr
    assert "Left out x: the attribute Add_Offset may be a packing" in notes

    mirror.create("plain", write(tmp_path / "b.nc", {"x": stored("i2")}))
    assert "Add_Offset may be a packing" in mirror.cluster.call("ingest", "plain", file).failed()


def test_a_packing_outside_the_variable_is_noticed(mirror, tmp_path):
    variables = {"counts": stored("i2"), "rain": stored("f4"), "plain": stored("f4"), "own": stored("i2", **CF)}
    with netCDF4.Dataset(file := write(tmp_path / "a.nc", variables), "a") as data:
        data.setncatts({"Slope": 0.5, "Intercept": 1.0})
        data.createVariable("rain_scale", "f4")[...] = 0.1
    assert sums(mirror, "outside", file, ignore="rain_scale") == {"plain": 600, "own": 360}
    assert sums(mirror, "told", file, ignore="rain_scale", packing="Slope,Intercept") == {
        "counts": 306,
        "plain": 600,
        "own": 360,
    }
