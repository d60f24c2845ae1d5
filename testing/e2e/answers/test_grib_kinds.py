"""GRIB that needs ecCodes: edition 1, every packing, grids on maps, and products other than plain forecasts."""

import eccodes
import numpy as np
import pyproj
import pytest

from harness import grib
from harness.cells import expect_cells, load
from harness.cluster import trixel

pytestmark = pytest.mark.usefixtures("one_jvm")

X = (np.arange(12.0).reshape(3, 4) ** 2 + 1) * 16
DAY = "2016-01-01"
EARTH = 6371229


@pytest.fixture(scope="module")
def cluster_options():
    return {"sites": 1, "nodes_per_site": 1}


def message(sample, values=None, **keys):
    handle = eccodes.codes_grib_new_from_samples(sample) if isinstance(sample, str) else opened(sample)
    for key, value in ({"dataDate": 20160101, "dataTime": 0} | keys).items():
        eccodes.codes_set(handle, key, value)
    if values is None:
        is_reduced = eccodes.codes_is_missing(handle, "Ni")
        rows = eccodes.codes_get_array(handle, "pl" if is_reduced else "Ni")
        points = rows.sum() * (1 if is_reduced else eccodes.codes_get(handle, "Nj"))
        values = np.random.default_rng(1).integers(1, 4000, points)
    eccodes.codes_set_values(handle, np.ravel(values).astype(float))
    return eccodes.codes_get_message(handle)


def opened(encoded):
    return eccodes.codes_new_from_message(encoded)


def decoded(encoded):
    values, lat, lon = (eccodes.codes_get_array(opened(encoded), key) for key in ("values", "latitudes", "longitudes"))
    has_bitmap = eccodes.codes_get(opened(encoded), "bitmapPresent")
    return np.where(has_bitmap & (values == 9999), np.nan, values).astype(np.float32), lat, lon


def variables(path, **options):
    return {each["name"]: each["units"] for each in trixel("inspect", path, json=True, **options).json()["variables"]}


def test_a_series_may_change_its_packing(mirror, tmp_path, random):
    packings = ["simple", "ccsds", "png", "ieee", "jpeg", "complex", "complex_spatial_differencing", "second_order"]
    files, fields = [], []
    for hour, packing in enumerate(packings):
        values = np.where(random.random(496) < 0.1, 9999, random.choice(random.normal(280, 9, 9), 496))
        keys = {"forecastTime": hour, "bitmapPresent": 1, "bitsPerValue": 24}
        encoded = message(message("regular_ll_sfc_grib2", values, **keys), values, packingType=f"grid_{packing}")
        assert eccodes.codes_get(opened(encoded), "packingType").startswith(f"grid_{packing}")
        files.append(grib.write(tmp_path / packing, encoded))
        fields.append(decoded(encoded))
    load(mirror, "packings", *files)
    times = np.datetime64(DAY, "h") + np.arange(len(packings))[:, None]
    expect_cells(mirror, "packings.temperature", [each[0] for each in fields], *fields[0][1:], times)


@pytest.mark.parametrize("edition", [1, 2])
@pytest.mark.parametrize("grid", ["regular_ll_sfc", "regular_gg_sfc", "reduced_gg_pl_32", "rotated_ll_sfc"])
def test_grids_lie_where_eccodes_puts_them(mirror, tmp_path, grid, edition):
    pole = {"latitudeOfSouthernPoleInDegrees": -40, "longitudeOfSouthernPoleInDegrees": 10}
    encoded = message(f"{grid}_grib{edition}", bitsPerValue=16, **(pole if "rotated" in grid else {}))
    (name,) = variables(file := grib.write(tmp_path / "a", encoded))
    load(mirror, f"{grid}{edition}", file)
    expect_cells(mirror, f"{grid}{edition}.{name}", *decoded(encoded), DAY)


MAPS = {
    "lambert": (
        {"gridDefinitionTemplateNumber": 30, "LaD": 30e6, "LoV": 262e6, "Latin1": 30e6, "Latin2": 60e6},
        {"proj": "lcc", "lat_0": 30, "lon_0": -98, "lat_1": 30, "lat_2": 60},
        (250, 25),
    ),
    "antarctic": (
        {"gridDefinitionTemplateNumber": 20, "LaD": -60e6, "orientationOfTheGrid": 20e6, "projectionCentreFlag": 128},
        {"proj": "stere", "lat_0": -90, "lat_ts": -60, "lon_0": 20},
        (100, -70),
    ),
}


@pytest.mark.parametrize("scanning", [0x40, 0x00, 0xC0, 0x50, 0x60])
@pytest.mark.parametrize("kind", MAPS)
def test_a_map_is_read_in_its_own_order(mirror, tmp_path, kind, scanning):
    keys, definition, first = MAPS[kind]
    projection = pyproj.Proj(**definition, R=EARTH)
    across, up = (
        1e5 * np.arange(4) * (-1 if scanning & 0x80 else 1),
        8e4 * np.arange(3) * (1 if scanning & 0x40 else -1),
    )
    lon, lat = projection(*np.meshgrid(projection(*first)[0] + across, projection(*first)[1] + up), inverse=True)
    stored = X.T if scanning & 0x20 else np.array([X[0], X[1, ::-1], X[2]]) if scanning & 0x10 else X
    keys = keys | {"shapeOfTheEarth": 6, "Nx": 4, "Ny": 3, "numberOfDataPoints": 12, "Dx": 1e8, "Dy": 8e7}
    keys |= {"longitudeOfFirstGridPoint": first[0] * 1e6, "latitudeOfFirstGridPoint": first[1] * 1e6}
    encoded = message("regular_ll_sfc_grib2", stored, **{key: int(keys[key]) for key in keys}, scanningMode=scanning)
    load(mirror, f"{kind}{scanning}", grib.write(tmp_path / "a", encoded))
    expect_cells(mirror, f"{kind}{scanning}.temperature", X, lat, lon, DAY)


@pytest.mark.parametrize("scanning", [0x00, 0xC0])
def test_a_view_from_space_drops_what_is_off_the_earth(mirror, tmp_path, scanning):
    keys = {"gridDefinitionTemplateNumber": 90, "shapeOfTheEarth": 6, "Nx": 9, "Ny": 9, "numberOfDataPoints": 81}
    keys |= {"latitudeOfSubSatellitePoint": 0, "longitudeOfSubSatellitePoint": 0, "dx": 9, "dy": 9, "Xo": 0, "Yo": 0}
    keys |= {"Xp": 4000, "Yp": 4000, "Nr": 6_600_000, "orientationOfTheGrid": 0, "scanningMode": scanning}
    values = np.arange(81.0).reshape(9, 9) ** 2 + 1
    metres = (np.arange(9) - 4) * 2 * np.arcsin(1 / 6.6) / 9 * 5.6 * EARTH * (-1 if scanning else 1)
    lon, lat = pyproj.Proj(proj="geos", h=5.6 * EARTH, R=EARTH)(*np.meshgrid(metres, -metres), inverse=True)
    file = grib.write(tmp_path / "a", message("regular_ll_sfc_grib2", values, **keys))
    assert load(mirror, f"view{scanning}", file)["dropped"] == np.isinf(lat).sum() > 0
    expect_cells(mirror, f"view{scanning}.temperature", values, lat, np.where(np.isinf(lon), 0, lon), DAY)


def test_an_ensemble_of_edition_1_keeps_its_members_apart(mirror, tmp_path):
    def member(number):
        keys = {"localDefinitionNumber": 1, "marsType": "pf" if number else "cf", "number": number, "step": 78}
        return message("regular_ll_pl_grib1", np.arange(496) + number, shortName="z", level=500, **keys)

    load(mirror, "ensemble", grib.write(tmp_path / "all", member(1), member(2), member(0)))
    select = {"ensemble": {"member": 2}}
    expect_cells(mirror, "ensemble.z_isobaric_50000", *decoded(member(2)), "2016-01-04T06", select=select)
    load(mirror, "control", grib.write(tmp_path / "0", member(0)))
    assert "realization = 1" in mirror.cluster.call("ingest", "control", grib.write(tmp_path / "1", member(1))).failed()


def test_sums_of_edition_1_have_their_periods_or_raise_a_doubt(tmp_path):
    def rain(**keys):
        return message("regular_ll_sfc_grib1", shortName="tp", **keys)

    sums = grib.write(tmp_path / "a", *(rain(stepType="accum", stepRange=steps) for steps in ("0-6", "6-12", "0-12")))
    assert "6h, 12h" in trixel("inspect", sums).failed()
    assert "2 steps with bounds" in trixel("inspect", sums, accumulation="6h").stdout
    assert (
        "--totals tp=running"
        in trixel("inspect", grib.write(tmp_path / "b", rain(timeRangeIndicator=0, P1=6))).failed()
    )


def test_other_products_have_other_names(tmp_path):
    def product(template, **keys):
        return grib.message(X, tablesVersion=30, productDefinitionTemplateNumber=template, **keys)

    above = {"probabilityType": 1, "scaleFactorOfUpperLimit": 1, "scaledValueOfUpperLimit": 2735}
    messages = [product(0), product(2, derivedForecast=0), product(2, derivedForecast=4), product(5, **above)]
    messages += [product(6, percentileValue=90), product(40, constituentType=5), product(0, parameterNumber=27)]
    assert variables(grib.write(tmp_path / "a", *messages, product(7))) == {
        "temperature": "K",
        "temperature_constituent_5": "K",
        "temperature_ensemble_mean": "K",
        "temperature_ensemble_spread": "K",
        "temperature_percentile_90": "K",
        "temperature_probability_above_273p5": "%",
        "wet_bulb_temperature": "K",
    }
    assert variables(tmp_path / "a", variables=["parameter_0_0_27"]) == {"parameter_0_0_27": ""}


def test_the_flags_of_mrms_are_missing(mirror, tmp_path):
    values = np.array([-999, -99, -3, -1, *range(1, 9)], float)
    for name, category, number, flags in [("PrecipRate", 6, 1, 4), ("LowLevelCompositeReflectivity", 10, 2, 2)]:
        encoded = grib.message(values, discipline=209, parameterCategory=category, parameterNumber=number, second=38)
        load(mirror, name, grib.write(tmp_path / name, encoded))
        cells = (each[flags:] for each in decoded(encoded))
        expect_cells(mirror, f"{name}.{name}", *cells, "2016-01-01T00:00:38")


def test_a_message_may_hold_several_fields(mirror, tmp_path):
    u, v = (message("rotated_ll_sfc_grib2", np.arange(496) * n, parameterCategory=2, parameterNumber=n) for n in (2, 3))
    both = bytearray(u[:-4] + v[eccodes.codes_get(opened(v), "offsetSection4") :])
    both[8:16] = len(both).to_bytes(8)
    load(mirror, "wind", grib.write(tmp_path / "a", b"A bulletin's heading\n", both, both))
    expect_cells(mirror, "wind.u_component_of_wind", *decoded(u), DAY)
    expect_cells(mirror, "wind.v_component_of_wind", *decoded(v), DAY)


def test_an_unstructured_grid_needs_its_positions(mirror, tmp_path):
    def field(values, **keys):
        return message("regular_ll_sfc_grib2", values, gridDefinitionTemplateNumber=101, numberOfDataPoints=12, **keys)

    assert "CLAT and CLON" in trixel("inspect", grib.write(tmp_path / "a", field(X))).failed()
    lat, lon = np.arange(12) * 5, np.arange(12) * -9
    positions = (field(each, parameterCategory=191, parameterNumber=n) for n, each in [(1, lat), (2, lon)])
    load(mirror, "triangles", grib.write(tmp_path / "b", field(X), *positions))
    expect_cells(mirror, "triangles.temperature", X.ravel(), lat, lon, DAY)


def test_a_damaged_message_is_never_passed_over(tmp_path):
    first, second, third = (message("regular_ll_sfc_grib1", step=step) for step in (0, 6, 12))
    for rest in [second[:-9], second[:3], b"GRUB" + second[4:] + third, second[:-1] + b"8" + third]:
        assert "damaged" in trixel("inspect", grib.write(tmp_path / "a", first, rest)).failed()


def test_without_python_plain_fields_are_still_read(tmp_path):
    env = {"TRIXEL_READERS_PYTHON": str(tmp_path / "absent")}
    mixed = grib.write(tmp_path / "a", grib.message(X), message("rotated_ll_sfc_grib2", parameterNumber=2))
    assert variables(mixed, env=env) == {"temperature": "K"}
    outcome = trixel("inspect", grib.write(tmp_path / "b", message("regular_ll_sfc_grib1")), env=env)
    assert outcome.status == 2 and "Install Python" in outcome.stderr
