"""Results as Zarr at a node's HTTP port, read by xarray and GDAL, against the command's files."""

import json
import random
import socket
import uuid
from urllib.parse import urlsplit

import numpy as np
import pytest
import rasterio
import requests
import xarray as xr

import trixel as tx
from harness.cluster import concurrently, eventually
from harness.notebook_data import BASINS, LATITUDE, LONGITUDE, grid
from harness.web import Metrics, request, status

RAIN = {
    "from": "rain",
    "join": {"cloud": {"match": "cell", "within": "30m"}},
    "time": ["2015-01-30", "2015-02-06"],
    "where": "cloud.mask == 0",
    "group": {"degrees": 1, "time": "day"},
    "compute": {"clear_rain": "mean(rain.rate)", "samples": "count(rain.rate)"},
}
WET = {"wet": {"of": "rain.rate", "bins": [0, 0.5, 4, 8, 12, 14, 16]}}
GROUPS = {
    "days": RAIN["group"],
    "nothing": {},
    "series": {"time": "step"},
    "cycle": {"time": "hour_of_day", "degrees": 2},
    "bands_of_rows": {"degrees": 0.25},
    "classes": {"degrees": 1, "time": "month", "by": WET},
    "zonal": {"degrees": 1, "keep": "lat"},
    "regions": {"regions": BASINS, "time": "day"},
    "coarse_trixels": {"trixel": 7, "time": "month", "by": WET},
    "fine_trixels": {"trixel": 16, "time": "day"},
}


def submitted(cluster, folder, job):
    (folder / "job.json").write_text(json.dumps(job))
    return cluster.json("submit", folder / "job.json")


def assert_like_the_file(cluster, folder, answer):
    cluster.json("result", answer["job"], "-o", folder / "result.nc")
    expected, served = xr.load_dataset(folder / "result.nc"), xr.open_zarr(answer["zarr_url"], chunks=None).load()
    if "trixel" in served.dims:
        others = served.drop_sel(trixel=expected.trixel)
        assert others.clear_rain.isnull().all() and not others.samples.any()
        served = served.sel(trixel=expected.trixel)
    assert expected.samples.any()
    xr.testing.assert_identical(served, expected)
    return expected


@pytest.fixture(scope="module")
def answer(cluster, tmp_path_factory):
    return submitted(cluster, tmp_path_factory.mktemp("job"), RAIN)


@pytest.mark.usefixtures("one_jvm")
@pytest.mark.parametrize("name", GROUPS)
def test_xarray_reads_what_the_command_writes(cluster, tmp_path, name):
    assert_like_the_file(cluster, tmp_path, submitted(cluster, tmp_path, RAIN | {"group": GROUPS[name]}))


def test_a_curvilinear_result_of_several_chunks(cluster, store, tmp_path):
    y, x = np.mgrid[:600, :500]
    coords = {"lat": (("y", "x"), y / 20 + x / 100, LATITUDE), "lon": (("y", "x"), x / 20 + y / 100, LONGITUDE)}
    xr.Dataset({"depth": (("y", "x"), 1000.0 * y + x)}, coords).to_netcdf(path := tmp_path / "sea.nc")
    cluster.json("dataset", "create", "sea", like=path, timeless=True)
    cluster.json("ingest", "sea", path)
    job = {"from": "sea", "group": {"grid": "sea"}, "compute": {"samples": "max(sea.depth)"}}
    expected = assert_like_the_file(cluster, tmp_path, submitted(cluster, tmp_path, job))
    xr.testing.assert_equal(store.query(job).open().samples, expected.samples)


def test_gdal_opens_the_address_with_a_band_for_each_map(answer):
    expected = xr.open_zarr(answer["zarr_url"], chunks=None).isel(lat=slice(None, None, -1))
    with rasterio.open(answer["zarr_url"]) as raster:
        np.testing.assert_array_equal(raster.read(), np.concatenate([expected.clear_rain, expected.samples]))
        assert raster.xy(135, 182) == (expected.lon[182], expected.lat[135]) and expected.clear_rain.notnull().any()
        assert raster.crs.to_epsg() == 4326 and np.isnan(raster.nodata) and raster.descriptions[8] == "samples/1"


@pytest.mark.parametrize("group", [GROUPS[name] for name in ("days", "bands_of_rows", "classes")] + [{"degrees": 180}])
def test_each_map_is_a_geotiff(store, group, caplog):
    job = store.query(RAIN | {"group": group}).submit()
    expected = job.result().clear_rain.isel(lat=slice(None, None, -1))
    for number, values in enumerate(expected.values.reshape(-1, *expected.shape[-2:])):
        with rasterio.open(url := f"{job.zarr_url}/clear_rain/{number}.tif") as raster:
            np.testing.assert_array_equal(raster.read(1), values)
            assert raster.xy(0, 1) == (expected.lon[1], expected.lat[0]) and expected.notnull().any()
            assert raster.crs.to_epsg() == 4326 and np.isnan(raster.nodata)
    assert "TIFF" not in caplog.text
    whole, draw = request(url).content, random.Random(1)
    for _ in range(40):
        first, size = (int(len(whole) ** draw.random()) for _ in range(2))
        part = request(url, headers={"Range": f"bytes={first}-{first + size - 1}"}).content
        assert part == whole[first : first + size]


@pytest.mark.filterwarnings("ignore::rasterio.errors.NotGeoreferencedWarning")
@pytest.mark.parametrize("name", ["uneven", "nothing", "series", "zonal", "regions", "fine_trixels"])
def test_what_is_no_even_map_is_an_image_without_a_place(store, data, name):
    store.ingest("uneven", data["land"].isel(lat=[0, 1, 5]), create=True, timeless=True)
    job = store.query(RAIN | {"group": GROUPS.get(name, {"grid": "uneven"})}).submit()
    expected = job.result()
    with rasterio.open(job.zarr_url) as whole, rasterio.open(job.zarr_url + "/samples/0.tif") as one:
        np.testing.assert_array_equal(whole.read(), np.atleast_2d(expected.clear_rain.values, expected.samples.values))
        assert whole.crs is one.crs is None and whole.transform.is_identity and one.transform.is_identity


@pytest.mark.parametrize("labels", [{"lat": 45.25}, {"lon": 1.25}, {"lat": 45.25, "lon": 1.25}])
def test_a_map_of_one_row_or_column(store, labels):
    job = store["rain"].rate.sel({name: slice(each, each) for name, each in labels.items()}).max("time").submit()
    expected = job.result().rate.isel(lat=slice(None, None, -1))
    with rasterio.open(job.zarr_url) as raster:
        np.testing.assert_array_equal(raster.read(1), expected)
        assert raster.xy(0, 0) == pytest.approx((expected.lon[0].item(), expected.lat[0].item()))


@pytest.mark.filterwarnings("ignore::rasterio.errors.NotGeoreferencedWarning")
def test_rows_that_are_longer_than_a_chunk(store):
    store.ingest(
        "dense", grid(1, ["v"], np.arange(540) / 20, np.arange(500) / 20, k=[1, 2]), create=True, timeless=True
    )
    job = store["dense"].v.groupby(tx.trixels(14)).max().submit()
    with rasterio.open(job.zarr_url) as raster:
        assert raster.width > 2**18
        np.testing.assert_array_equal(raster.read(1), job.result().v)


def test_ten_years_of_daily_maps_are_listed(store):
    job = store.query(RAIN | {"time": ["2005-01-01", "2015-02-01"], "group": {"degrees": 90, "time": "day"}}).submit()
    expected = job.result().samples
    with rasterio.open(job.zarr_url) as raster:
        assert raster.count == 2 * len(expected) > 7300 and expected[-1].any()
        np.testing.assert_array_equal(raster.read(raster.count), expected[-1, ::-1])


def test_only_an_entrys_maps_are_geotiffs(answer):
    assert [status(f"{answer['zarr_url']}/{key}.tif") for key in ("lat/0", "samples/7")] == [400, 400]


def test_a_geotiff_that_fails_on_its_way_is_cut_short(store):
    job = store.query(RAIN | {"group": {"degrees": 0.1}}).submit()
    response = request(job.zarr_url + "/samples/0.tif", stream=True)
    job.cancel()
    with pytest.raises(requests.RequestException):
        for piece in response.iter_content(1 << 20):
            assert b'"error"' not in piece


def test_a_percent_sign_in_a_name_is_escaped(store):
    job = store.query(RAIN | {"compute": {"wet_%": "max(1)", "p%41": "max(2)", "pA": "max(3)", "é+@(a)": "max(4)"}})
    url = job.submit().zarr_url
    served = xr.open_zarr(url, chunks=None)
    for value, name in enumerate(["wet_%25", "p%2541", "pA", "é+@(a)"], 1):
        assert served[name].max() == value and status(f"{url}/{name}/.zarray") == 200
        for address, band in [(url, 7 * value - 6), (f"{url}/{name}/0.tif", 1)]:
            with rasterio.open(f"/vsicurl/{address}") as raster:
                assert np.nanmax(raster.read(band)) == value


@pytest.mark.parametrize("name", ["", "atlas/1.0"])
def test_gdal_reports_an_error_whatever_it_calls_itself(store, name):
    job = store.query(RAIN).submit()
    with rasterio.Env(GDAL_HTTP_USERAGENT=name, CPL_CURL_GZIP="NO"), rasterio.open(job.zarr_url) as raster:
        job.cancel()
        with pytest.raises(rasterio.RasterioIOError):
            raster.read(1)


@pytest.mark.parametrize("form", ['ZARR:"{}":/clear_rain:5', 'ZARR:"{}/clear_rain":/clear_rain:5'])
def test_gdal_s_zarr_driver_which_passes_over_failures_opens_no_array(answer, form):
    with pytest.raises(rasterio.RasterioIOError):
        rasterio.open(form.format("/vsicurl/" + answer["zarr_url"]))


def test_an_error_s_status_does_not_depend_on_who_asks(answer):
    headers = {"User-Agent": "GDAL/3.10", "Accept": "*/*", "Accept-Encoding": "gzip"}
    assert status(answer["zarr_url"] + "/samples/2.0.0", headers=headers) == 400


def test_the_version_that_only_zarr_python_2_checks_turns_it_away(answer):
    documents = request(answer["zarr_url"] + "/.zmetadata").json()["metadata"]
    assert "zarr-python 3" in str(documents[".zgroup"]["zarr_format"])
    assert request(answer["zarr_url"] + "/.zgroup").json() == {"zarr_format": 2}
    assert "filters" not in request(answer["zarr_url"] + "/samples/.zarray").json()


def test_python_gives_the_same_address(cluster, store, answer):
    assert store.job(answer["job"]).zarr_url == answer["zarr_url"]
    job = store["rain"].rate.mean("time").submit()
    xr.testing.assert_equal(xr.open_zarr(job.zarr_url, chunks=None).rate.drop_vars("crs"), job.result().rate)


@pytest.mark.parametrize(("tiles", "chunks"), [("base", (1, 2)), ("long", (4,))])
def test_only_the_chunks_that_are_read_are_fetched_and_each_once(cluster, data, tmp_path, tiles, chunks):
    """With long tiles, the result's 16 chunks are cut in space too, and a day lies in four."""

    def merges():
        return Metrics(cluster, cluster.names()[0]).total("trixel_calls_total", method="Merge")

    data["rain"].to_netcdf(path := tmp_path / "rain.nc")
    cluster.json("dataset", "create", name := f"rain_{tiles}", like=path, tiles=tiles)
    cluster.json("ingest", name, path)
    (tmp_path / "job.json").write_text(json.dumps(RAIN | {"time": ["2015-01-01", "2015-03-01"]}).replace("rain", name))
    job = cluster.json("run", tmp_path / "job.json", "-o", tmp_path / "result.nc")["job"]
    before = merges()
    headers = {"Authorization": "Bearer " + cluster.env()["TRIXEL_TOKEN"]}
    url = f"{cluster.nodes()[0]['http']}/results/{job}/"
    served = xr.open_zarr(url, chunks=None, storage_options={"headers": headers})
    assert merges() == before
    days = concurrently(lambda _: served.isel(time=30).compute(), range(6), 6)
    xr.testing.assert_identical(days[0], xr.load_dataset(tmp_path / "result.nc").isel(time=30))
    assert merges() - before in chunks


def test_only_absent_metadata_is_not_found(cluster, answer):
    url, token = answer["zarr_url"], cluster.env()["TRIXEL_TOKEN"]
    expected = dict.fromkeys([".zgroup", ".zattrs", "lat/.zarray", "crs/0", "samples/1.0.0", "/samples/0.0.0"], 200)
    expected |= dict.fromkeys(["zarr.json", ".zarray", "samples/.zgroup", "samples/zarr.json", "snow/.zarray"], 404)
    expected |= dict.fromkeys(["samples/2.0.0", "samples/0.0", "samples/-1.0.0", "samples/" + "9" * 30, "snow/0"], 400)
    for method in ("GET", "HEAD"):
        assert {key: status(f"{url}/{key}", method=method) for key in expected} == expected
    assert status(f"{url}/samples/0.0.0", method="PUT") == 405
    base = cluster.nodes()[0]["http"]
    assert status(f"{base}/results/{uuid.uuid4()}/samples/0.0.0", token) == 410
    assert status(f"{base}/results/nonsense/samples/0.0.0", token) == 400


def test_ranges(answer):
    url = answer["zarr_url"] + "/clear_rain/0.0.0"
    whole = request(url).content
    assert request(url, method="HEAD").headers["Content-Length"] == str(len(whole))
    for asked, part in {"3-9": whole[3:10], "-5": whole[-5:], "7-99999999": whole[7:]}.items():
        response = request(url, headers={"Range": "bytes=" + asked})
        assert (response.status_code, response.content) == (206, part)
    assert status(url, headers={"Range": f"bytes={len(whole)}-"}) == 416


def test_a_result_needs_a_token_or_its_own_signature(cluster, answer, tmp_path):
    base, token = cluster.nodes()[0]["http"], cluster.env()["TRIXEL_TOKEN"]
    for path in (f"/results/{answer['job']}/.zgroup", f"/results/{answer['job']}/samples/0.0.0", "/metrics"):
        assert [status(base + path, each) for each in (token, None, token[:-8] + "0" * 8)] == [200, 401, 401]
    assert [status(base + "/elsewhere", each) for each in (token, None)] == [404, 401]
    url, other = answer["zarr_url"], submitted(cluster, tmp_path, RAIN)["job"]
    for forged in (url.replace(answer["job"], other), url.replace("/shared.", "/ada."), base + "/signed"):
        assert status(forged + "/.zgroup") == 403


@pytest.mark.usefixtures("one_jvm")
def test_every_read_has_its_users_present_rights(cluster, store, data, tmp_path):
    store.ingest("private", data["land"], create=True, timeless=True)
    token = cluster.json("user", "add", "ada", role="read")["token"]
    (tmp_path / "job.json").write_text(json.dumps({"from": "private", "compute": {"n": "count(private.height)"}}))
    answer = cluster.json("submit", tmp_path / "job.json", env={"TRIXEL_TOKEN": token})
    base = cluster.nodes()[0]["http"]

    def statuses():
        fetch = {"job": answer["job"], "timeoutMillis": 60_000}
        return [
            *(status(f"{answer['zarr_url']}/{key}") for key in (".zmetadata", "n/0")),
            status(f"{base}/results/{answer['job']}/n/0", token),
            status(f"{base}/api/Fetch", token, method="POST", json=fetch),
            status(f"{base}/metrics", token),
        ]

    assert statuses() == [200, 200, 200, 200, 200]
    cluster.json("dataset", "restrict", "private")
    assert statuses() == [403, 403, 403, 403, 200]
    cluster.json("dataset", "grant", "private", "ada", "read")
    assert statuses() == [200, 200, 200, 200, 200]
    cluster.json("user", "revoke", "ada")
    assert statuses() == [403, 403, 401, 401, 401]
    assert cluster.times_logged(f"Job {answer['job']} of user 'ada'")


def test_a_cancelled_job_is_gone_though_its_chunks_were_read(store):
    job = store.query(RAIN).submit()
    url = job.zarr_url
    served = xr.open_zarr(url, chunks=None)
    assert served.samples[0].any()
    with rasterio.open(url) as raster:
        job.cancel()
        with pytest.raises(rasterio.RasterioIOError):
            raster.read(1)
    assert [status(url + "/samples/0.0.0", method=method) for method in ("GET", "HEAD")] == [410, 410]
    with pytest.raises(Exception, match="410"):
        served.clear_rain.load()


def test_a_reader_that_hangs_up_frees_its_place(cluster, store):
    def calls():
        return Metrics(cluster, cluster.names()[0]).total("trixel_client_calls")

    slow = "sum(" + " + ".join(f"sin(obs.tas * k + {i})" for i in range(40)) + ")"
    job = {"from": "obs", "time": ["2000-01-01", "2003-01-01"], "for_each": {"k": "1..4000"}, "compute": {"s": slow}}
    job = store.query(job).submit()
    try:
        assert list(xr.open_zarr(job.zarr_url, chunks=None)) == ["s"]
        url = urlsplit(job.zarr_url)
        with socket.create_connection((url.hostname, url.port)) as connection:
            connection.sendall(f"GET {url.path}/s/0 HTTP/1.1\r\nHost: node\r\n\r\n".encode())
            eventually(lambda: calls() == 1, "the request waits")
        eventually(lambda: calls() == 0, "the request is given up")
        assert job.status() == "running"
    finally:
        job.cancel()


def test_the_death_of_the_node_is_an_error_in_gdal_and_xarray(cluster, store):
    url = store.query(RAIN | {"group": {"degrees": 1, "time": "hour"}}).submit().zarr_url
    served, (name,) = xr.open_zarr(url, chunks=None), cluster.names()
    with (
        rasterio.open(url + "/clear_rain/3.tif") as begun,
        rasterio.open(url + "/clear_rain/9.tif") as opened,
        rasterio.open(url) as whole,
    ):
        assert np.isfinite(begun.read(1, window=((40, 50), (0, 360)))).any()
        cluster.kill(name)
        try:
            for raster in (begun, begun, opened, opened, whole, whole):
                with pytest.raises(rasterio.RasterioIOError):
                    raster.read(1)
            with pytest.raises(OSError):
                served.clear_rain[0].load()
        finally:
            cluster.start(name)
