"""Uncommon files that were once misread in silence: namesakes in groups, odd GRIB2 fields, calendars and positions."""

import eccodes
import netCDF4
import numpy as np
import pytest

from harness import grib
from harness.cluster import trixel
from harness.files import write_grid
from harness.mirror import each_of
from trixel_reference import Refused
from trixel_reference.files.formats import LIBRARY_LOCK
from trixel_reference.files.grib import grib_variables

pytestmark = pytest.mark.usefixtures("one_jvm")


@pytest.fixture(scope="module")
def cluster_options():
    return {"sites": 1, "nodes_per_site": 1}


def grid(path, step=0, **changes):
    """Each of the changes sets attributes of a variable, which is added if need be. None removes one."""
    write_grid(path, [1, 2], [3, 4, 5], [step], {"v": np.ones((1, 2, 3))})
    with LIBRARY_LOCK, netCDF4.Dataset(path, "a") as file:
        for name, attributes in changes.items():
            variable = file[name] if name in file.variables else file.createVariable(name, "i4")
            for key, value in attributes.items():
                variable.delncattr(key) if value is None else variable.setncattr(key, value)
    return path


def test_a_namesake_in_another_group_is_not_taken_for_the_variable(mirror, tmp_path):
    def file(hour, **groups):
        with LIBRARY_LOCK, netCDF4.Dataset(path := grid(tmp_path / f"{hour}.nc", hour), "a") as opened:
            for group, (value, attributes) in groups.items():
                opened.createVariable(f"{group}/temp", "f4", ("time", "lat", "lon"))[:] = value
                opened[f"{group}/temp"].setncatts(attributes)
        return path

    first, guess = file(0, retrieved=(280, {})), (250, {})
    mirror.load("by_path", first, file(1, retrieved=(280, {}), apriori=guess), variables=["retrieved/temp"])
    job = {"from": "by_path", "time": ["2016-01-01", "2016-01-02"], "compute": {"t": "min(by_path.temp)"}}
    assert mirror.check(job)["expected"].values["t"] == 280
    assert "retrieved/temp" in mirror.cluster.call("ingest", "by_path", file(2, apriori=guess)).failed()

    mirror.create("by_name", first, variables=["temp"])
    doubtful = file(3, retrieved=(560, {"Slope": 0.5}), apriori=guess)
    assert "could be any of" in mirror.cluster.call("ingest", "by_name", doubtful).failed()

    lone = file(4, apriori=guess)
    assert "--ignore-levels" in mirror.cluster.call("ingest", "by_name", lone).failed()
    with pytest.raises(Refused):
        mirror.reference.ingest("by_name", lone)
    mirror.ingest("by_name", lone, ignore_levels=True)
    mirror.load("by_orbit", file(5, orbit_7=guess), file(6, orbit_8=guess), variables=["temp"], ignore_levels=True)


def test_the_root_and_groups_of_any_name_are_compared(mirror, tmp_path):
    cases = {
        "from_root": ("", "apriori", {}),
        "to_root": ("retrieved", "", {}),
        "bands": ("band_0550", "band_0670", {}),
        "halves": ("day", "night", {}),
        "shared_latitude": ("retrieved", "apriori", {"latitude": "lat", "longitude": "lon"}),
    }

    def file(name, hour, group):
        with LIBRARY_LOCK, netCDF4.Dataset(path := grid(tmp_path / f"{name}{hour}.nc", hour), "a") as opened:
            opened.createVariable(f"{group}/temp", "f4", ("time", "lat", "lon"))[:] = 280
        return path

    def check(name):
        own, other, options = cases[name]
        mirror.create(name, file(name, 0, own), variables=["temp"], **options)
        assert "--ignore-levels" in mirror.cluster.call("ingest", name, later := file(name, 1, other)).failed(), name
        with pytest.raises(Refused):
            mirror.reference.ingest(name, later)
        mirror.ingest(name, later, ignore_levels=True)

    each_of(cases, check)
    mirror.ingest("from_root", file("from_root", 2, ""))
    assert "unexplained" not in mirror.cluster.call("dataset", "show", "from_root").succeeded().stdout


def test_a_grib_field_of_another_statistic_or_level_is_refused(mirror, tmp_path):
    def monthly_mean_of_daily(statistic):
        ranges = {"typeOfStatisticalProcessing": [0, statistic], "indicatorOfUnitForTimeRange": [1, 1]}
        ranges |= {"lengthOfTimeRange": [744, 24], "indicatorOfUnitForTimeIncrement": [1, 1], "timeIncrement": [24, 1]}
        return {"productDefinitionTemplateNumber": 8, "stepRange": "0-744", "numberOfTimeRange": 2} | ranges

    def unscaled(pascals):
        level = {"scaleFactorOfFirstFixedSurface": None, "scaledValueOfFirstFixedSurface": pascals}
        return {"typeOfFirstFixedSurface": 100} | level

    def up_to(surface):
        return {"typeOfFirstFixedSurface": 1, "typeOfSecondFixedSurface": surface}

    cases = {
        "statistic": (monthly_mean_of_daily, (2, 3), "temperature_average_of_maximum"),
        "level": (unscaled, (85000, 50000), "temperature_isobaric_85000"),
        "layer": (up_to, (4, 7), "second_surface = 7"),
    }

    def file(name, number):
        with LIBRARY_LOCK:
            handle = eccodes.codes_grib_new_from_samples("regular_ll_sfc_grib2")
            for key, value in cases[name][0](number).items():
                if value is None:
                    eccodes.codes_set_missing(handle, key)
                else:
                    (eccodes.codes_set_array if isinstance(value, list) else eccodes.codes_set)(handle, key, value)
            return grib.write(tmp_path / f"{name}{number}.grib2", eccodes.codes_get_message(handle))

    def check(name):
        own, other = (file(name, number) for number in cases[name][1])
        mirror.load(name, own)
        (variable,) = mirror.reference.dataset(name).schema.variables
        mirror.check({"from": name, "time": ["2007-01-01", "2008-01-01"], "compute": {"t": f"max({name}.{variable})"}})
        assert cases[name][2] in mirror.cluster.call("ingest", name, other).failed()
        with pytest.raises(Refused):
            mirror.reference.ingest(name, other)

    each_of(cases, check)


def test_grib_fields_of_one_name_are_told_apart(mirror, tmp_path):
    def parameter(discipline, category, number, **keys):
        numbers = {"discipline": discipline, "parameterCategory": category, "parameterNumber": number}
        return grib.message(np.ones(12), **numbers, **keys)

    def layers(*edges):
        def surface(which, centimetres):
            keys = {"typeOf": 106, "scaleFactorOf": 2, "scaledValueOf": centimetres}
            return {f"{key}{which}FixedSurface": value for key, value in keys.items()}

        return b"".join(parameter(2, 0, 2, **surface("First", top), **surface("Second", end)) for top, end in edges)

    cases = {
        "lake": (parameter(10, 2, 8), parameter(1, 2, 6), "inland_ice_temperature"),
        "climate": (parameter(2, 0, 1), parameter(2, 0, 1, typeOfGeneratingProcess=9), "roughness_climatology"),
        "bottoms": (layers((0, 10), (10, 40)), layers((0, 10), (10, 200)), "second_levels"),
        "digits": (layers((100, 200)), layers((0, 120)), "second_levels"),
    }

    def check(name):
        own, other = (grib.write(tmp_path / f"{name}{index}.grib2", cases[name][index]) for index in (0, 1))
        mirror.load(name, own)
        assert cases[name][2] in mirror.cluster.call("ingest", name, other).failed()
        with pytest.raises(Refused):
            mirror.reference.ingest(name, other)

    each_of(cases, check)
    icing = grib.write(tmp_path / "icing.grib2", parameter(0, 19, 7), parameter(0, 19, 20, forecastTime=6))
    assert "different units" in trixel("inspect", icing).failed()


def test_a_fine_gaussian_grid_has_its_latitudes_to_the_microdegree(mirror, tmp_path):
    with LIBRARY_LOCK:
        outermost = next(iter(eccodes.codes_get_gaussian_latitudes(1280)))
        handle = eccodes.codes_grib_new_from_samples("regular_gg_sfc_grib2")
        keys = {"N": 1280, "Ni": 2, "Nj": 2560, "longitudeOfLastGridPointInDegrees": 180}
        keys |= {"latitudeOfFirstGridPointInDegrees": outermost, "latitudeOfLastGridPointInDegrees": -outermost}
        for key, value in (keys | {"iDirectionIncrementInDegrees": 180}).items():
            eccodes.codes_set(handle, key, value)
        eccodes.codes_set_values(handle, np.ones(2 * 2560))
        file = grib.write(tmp_path / "a.grib2", eccodes.codes_get_message(handle))
    mirror.load("gaussian", file)
    compute = {"outermost": "max(lat)", "all": "sum(lat * lat)"}
    report = mirror.check({"from": "gaussian", "time": ["2007-01-01", "2008-01-01"], "compute": compute})
    assert report["expected"].values["outermost"] == 89.946188


def test_a_calendar_is_known_however_it_is_spelt(mirror, tmp_path):
    time = {"units": "days since 1850-01-01", "calendar": None, "Calendar": "noleap"}
    mirror.load("spelt", grid(tmp_path / "a.nc", 170 * 365, time=time))
    job = {"from": "spelt", "time": ["2020-01-01", "2020-01-02"], "compute": {"n": "count(spelt.v)"}}
    assert mirror.check(job)["cells_scanned"] == 6


def test_odd_times_and_positions_are_refused(tmp_path):
    paris = {"grid_mapping_name": "latitude_longitude", "longitude_of_prime_meridian": 2.337}
    cases = {
        "month_lengths": ({"time": {"calendar": None, "month_lengths": np.int32([30] * 12)}}, "month_lengths"),
        "spaces": ({"time": {"units": "days since 2019 07 02"}}, "not a unit and a date"),
        "ordinal": ({"time": {"units": "days since 2019-100"}}, "not a unit and a date"),
        "paris": ({"crs": paris, "v": {"grid_mapping": "crs"}}, "longitude_of_prime_meridian"),
        "all_west": ({"lon": {"units": "degrees", "long_name": "longitude, 0 to 360 degrees west"}}, "Change its sign"),
        "thousandths": ({"lat": {"units": "1E-003 degrees", "standard_name": "latitude"}}, "1E-003 degrees"),
        "power": ({"lat": {"units": "10^-2 degrees", "standard_name": "latitude"}}, "10^-2 degrees"),
        "fraction": ({"lat": {"units": "1/100 degrees", "standard_name": "latitude"}}, "1/100 degrees"),
        "west": ({"lon": {"units": "degW"}}, "Change its sign"),
        "titled": ({"lon": {"units": "degrees", "long_name": "Longitude (degrees west)"}}, "Change its sign"),
        "hundredths": ({"lat": {"units": "0.01 degrees_north"}}, "Convert that to degrees"),
        "nominal": ({"lat": {"long_name": "nominal latitude"}, "v": {"coordinates": "geolon geolat"}}, "only nominal"),
    }

    def check(name):
        assert cases[name][1] in trixel("inspect", grid(tmp_path / f"{name}.nc", **cases[name][0])).failed()

    each_of(cases, check)
    sound = {"lon": {"units": "degrees", "long_name": "Longitude (degrees west are negative)"}}
    sound |= {"lat": {"units": "DEGREES"}, "time": {"units": "days since 2019-07 00:00"}}
    trixel("inspect", grid(tmp_path / "sound.nc", **sound)).succeeded()


def test_a_time_that_is_said_to_be_utc_counts_no_leap_seconds(tmp_path):
    time = {"units": "seconds since 1970-01-01", "units_metadata": "leap_seconds: utc"}
    read = trixel("inspect", grid(tmp_path / "a.nc", 1577836800, time=time), json=True).json()
    assert np.datetime64(read["first_time"].rstrip("Z")) == np.datetime64("2020-01-01")


def test_a_number_before_degrees_need_not_be_a_scale_or_a_direction(tmp_path):
    lat = {"units": "degrees", "long_name": "latitude, from 90 degrees south"}
    lon = {"units": "0-360 degrees", "standard_name": "longitude"}
    trixel("inspect", grid(tmp_path / "a.nc", lat=lat, lon=lon)).succeeded()


def test_degrees_with_a_factor_are_refused_however_that_is_spelt(tmp_path):
    def inspect(units):
        lat = {"units": units, "standard_name": "latitude"}
        return trixel("inspect", grid(tmp_path / "a.nc", lat=lat))

    for units in ["0.01*degrees", "degrees/100", "degrees x 100", "10^(-2) degrees", "hundredths of a degree", "mdeg"]:
        assert "Convert that to degrees" in inspect(units).failed(), units
    for units in ["0-90 degrees", "degrees +/-90", "decimal degrees (WGS84)"]:
        inspect(units).succeeded()


def test_unknown_units_of_a_position_are_refused_until_the_user_vouches_for_them(mirror, tmp_path):
    file = grid(tmp_path / "a.nc", lat={"units": "Grad Nord", "standard_name": "latitude"})
    named = mirror.cluster.call("dataset", "create", "vouched", like=file, latitude="lat", longitude="lon")
    assert "--packing usual" in named.failed()
    mirror.load("vouched", file, packing="usual")


def test_grib_in_a_model_s_calendar_is_refused(tmp_path):
    def file(calendar):
        message = bytearray(grib.message(np.ones(12), forecastTime=60 * 24))
        # Section 1 grows by identification template 0, and its calendar.
        message[37:37] = bytes([0, 0, calendar])
        message[8:20] = len(message).to_bytes(8) + (24).to_bytes(4)
        return grib.write(tmp_path / f"{calendar}.grib2", message)

    assert trixel("inspect", file(0), json=True).json()["first_time"] == "2016-03-01T00:00:00Z"
    for calendar in (1, 2):
        assert "calendar" in trixel("inspect", file(calendar)).failed()
        with pytest.raises(Refused):
            grib_variables(file(calendar), None)
