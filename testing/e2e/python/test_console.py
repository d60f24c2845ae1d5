"""The console, in Chromium. Each test leaves a screenshot in its temporary folder."""

import json
import re
import shutil

import numpy as np
import pandas as pd
import pytest
import xarray as xr
from playwright.sync_api import expect, sync_playwright

from harness import notebook_data
from harness.console import LABELS_OUTSIDE, assert_drawn, survey
from harness.notebook_data import LATITUDE, LONGITUDE, box, grid
from harness.web import request, status

CHROMIUM = shutil.which("chromium") or shutil.which("chromium-browser") or shutil.which("google-chrome")
MARKUP = '<img src="x" onerror="document.title = 1">'
JOB = {
    "from": "rain",
    "time": ["2015-01-30", "2015-02-02"],
    "compute": {"n": "count(rain.rate)", "top": "max(rain.rate)"},
}

expect.set_options(timeout=120_000)


@pytest.fixture(scope="module")
def cluster_options():
    return {"sites": 2, "nodes_per_site": 1}


def polar_grid(size):
    """The pole is a cell's centre if the size is odd, and otherwise a corner."""
    y, x = np.mgrid[:size, :size] - (size - 1) / 2
    lat, lon = 90 - 16 * np.hypot(x, y), np.degrees(np.arctan2(y, x)) + 20
    positions = {"lat": (("y", "x"), lat, LATITUDE), "lon": (("y", "x"), lon, LONGITUDE)}
    return xr.Dataset({"v": (("y", "x"), x + 3 * y)}, positions)


@pytest.fixture(scope="module")
def data():
    y, x = np.mgrid[:12, :20]
    sheared = {"lat": (("y", "x"), y + x / 4, LATITUDE), "lon": (("y", "x"), 170 + x - y / 4, LONGITUDE)}
    skewed = {"lat": (("y", "x"), 40.0 + y, LATITUDE), "lon": (("y", "x"), 100 + x + 2.5 * y, LONGITUDE)}
    places = np.random.default_rng(1).uniform(-1, 1, (2, 20))
    scattered = {"lat": ("s", 60 * places[0], LATITUDE), "lon": ("s", 170 * places[1], LONGITUDE)}
    ends = pd.to_datetime(["2015-02-01", "2015-03-01"])
    means = grid(4, ["2m-temp"], [0, 1], [0, 1], time=ends).fillna(1)
    means["2m-temp"].attrs["cell_methods"] = "time: mean"
    means["time_bnds"] = ("time", "nv"), np.stack([ends - pd.offsets.MonthBegin(), ends], axis=1)
    means.time.attrs["bounds"], means.time.encoding["units"] = "time_bnds", "days since 2015-01-01"
    return notebook_data.datasets() | {
        "globe": grid(1, ["v"], np.arange(-89, 90, 2), np.arange(-179, 180, 2)),
        "pacific": grid(2, ["v"], np.arange(-10, 11, 2), np.arange(160, 201, 2)),
        "sea": xr.Dataset({"v": (("y", "x"), 1.0 * x)}, sheared),
        "skewed": xr.Dataset({"v": (("y", "x"), 1.0 * ((7 * x + 3 * y) % 11))}, skewed),
        "odd_cap": polar_grid(7),
        "even_cap": polar_grid(8),
        "stations": xr.Dataset({"v": ("s", np.arange(20.0))}, scattered),
        "uneven": grid(5, ["v"], [0, 0.5, 1], [0, 1, 2, 3, 4, 10, 11, 12]).fillna(1),
        "gappy": grid(3, ["v"], [0, 1], [0, 1], time=pd.date_range("2015-01-01", periods=11)[[0, 1, 2, 9, 10]]),
        "members": grid(6, ["v"], [0, 1], [0, 1], member=["r1i1p1f1", "r2i1p1f1"]),
        "means": means,
        "null": means,
    }


@pytest.fixture(scope="module")
def browser():
    if not CHROMIUM:
        pytest.skip("needs Chromium on PATH")
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=CHROMIUM, args=["--disable-gpu", "--disable-quic"])


def sign_in(page, token):
    page.get_by_label("Token").fill(token)
    page.get_by_role("button", name="Sign in").click()


@pytest.fixture
def page(cluster, browser, tmp_path):
    base, page, errors, asked = cluster.nodes()[0]["http"], browser.new_page(), [], []
    page.set_default_timeout(120_000)
    page.on("pageerror", lambda error: errors.append(error.stack))
    page.on("request", lambda request: asked.append(request.url))
    page.goto(base)
    sign_in(page, cluster.env()["TRIXEL_TOKEN"])
    expect(page.get_by_role("link", name="Start a job")).to_be_visible()
    yield page
    page.screenshot(path=tmp_path / "page.png", full_page=True)
    assert (errors, page.locator("main img, main b, [role=alert] *").count()) == ([], 0)
    assert all(url.startswith(base + "/") for url in asked)
    page.close()


def fact(page, name):
    return page.locator(f"dt:text-is('{name}') + dd")


def run(page, **changes):
    page.get_by_role("link", name="New job").click()
    page.get_by_role("textbox").fill(json.dumps({key: value for key, value in (JOB | changes).items() if value}))
    page.get_by_role("button", name="Run").click()


def draw(page, dataset, value, **group):
    job = {"from": dataset, "group": group, "compute": {"m": value}}
    run(page, time=None, **job)
    page.get_by_label("Variable").wait_for()
    return job


def test_the_next_user_of_a_tab_finds_nothing_of_the_last(page, cluster):
    run(page, where="lat > 12.3456")
    expect(fact(page, "Job")).to_be_visible()
    page.get_by_role("button", name="Sign out").click()
    assert page.evaluate("location.hash + Object.values(sessionStorage).join('')") == ""
    sign_in(page, cluster.env()["TRIXEL_TOKEN"])
    page.get_by_role("link", name="New job").click()
    assert "12.3456" not in page.get_by_label("Job").input_value()


def test_going_back_shows_the_next_user_no_job_of_the_last(page, cluster):
    run(page)
    expect(fact(page, "Job")).to_be_visible()
    page.get_by_role("link", name="Jobs", exact=True).click()
    page.locator("main td a").first.click()
    expect(page.get_by_role("heading", name="Job", exact=True)).to_be_visible()
    page.get_by_role("link", name="Datasets").click()
    page.get_by_role("button", name="Sign out").click()
    sign_in(page, cluster.env()["TRIXEL_TOKEN"])
    expect(page.get_by_role("link", name="Start a job")).to_be_visible()
    page.go_back()
    expect(page).to_have_url(re.compile("^[^#]*$"))
    expect(page.get_by_role("link", name="Start a job")).to_be_visible()


def test_stations_are_dots(page):
    draw(page, "stations", "max(stations.v)", grid="stations")
    places = survey(page)
    assert sum(not np.isnan(place.read) for place in places) < len(places) / 50


def test_a_row_is_drawn_with_the_extents_of_its_grid(page):
    row = {"from": "uneven", "region": {"south": 0.4, "north": 0.6}, "group": {"grid": "uneven"}}
    run(page, time=None, compute={"m": "max(lon + 0 * uneven.v)"}, **row)
    page.get_by_label("Variable").wait_for()
    places = survey(page)
    rows = {place.y for place in places if place.drawn is not None}
    assert np.ptp(list(rows)) < 0.09
    assert_drawn([place for place in places if place.y in rows])


def test_a_false_token_is_refused_and_forgotten(page):
    page.get_by_role("button", name="Sign out").click()
    sign_in(page, "nonsense")
    expect(page.get_by_role("alert")).to_contain_text("does not know this token")
    page.reload()
    expect(page.get_by_label("Token")).to_be_visible()


def test_datasets_show_their_coverage_and_lead_to_a_job(page, data):
    expect(page.get_by_text("Cloud <b>mask</b>: 0 = clear, 1 = cloudy")).to_be_visible()
    page.get_by_role("link", name="d360").click()
    expect(fact(page, "Times")).to_have_text("2000-02-01 to 2000-03-15")
    page.get_by_role("link", name="model").click()
    expect(fact(page, "Time step")).to_have_text("6h")
    page.get_by_role("link", name="Start a job").click()
    page.get_by_role("button", name="Run").click()
    expect(fact(page, "Cells scanned")).to_have_text(str(data["model"].u.isel(plev=0).size))
    page.get_by_role("link", name="Datasets").click()
    page.get_by_role("link", name="obs", exact=True).click()
    expect(fact(page, "Longitudes")).to_have_text("160 to -160")


def test_a_map_has_the_values_of_the_chosen_variable_and_period(page, store):
    job = {"group": {"degrees": 1, "time": "day"}, "region": {"south": 41, "north": 48, "west": -3, "east": 6}}
    run(page, **job)
    page.get_by_label("Variable").select_option("top")
    page.get_by_role("slider").fill("2")
    expect(page.locator("label", has=page.get_by_role("slider"))).to_contain_text("2015-02-01")
    page.get_by_label("Map").hover()
    expected = store.query(JOB | job).compute().top.sel(time="2015-02-01", lat=44.5, lon=1.5).item()
    expect(page.locator(".reading")).to_have_text(f"lat 44.5, lon 1.5: {expected:g}")
    assert page.get_by_label("Map").evaluate("map => map.getContext('2d').getImageData(800, 400, 1, 1).data[3]") == 255


def test_a_trixel_is_drawn_where_its_cells_are(page):
    run(page, group={"trixel": 5}, compute={"north": "mean(lat)"})
    page.get_by_label("Map").hover()
    expect(page.locator(".reading")).to_have_text(re.compile(r"^4[3-6]\b"))
    inside = "async () => d3.polygonContains((await import('./console/shapes.js')).trixel(62), [10, 10])"
    assert page.evaluate(inside)


@pytest.mark.parametrize("group", [{"degrees": 10}, {"degrees": 25}, {"degrees": 110}, {"grid": "model"}], ids=str)
def test_each_box_has_the_colour_of_its_value(page, store, group):
    result = store.query(draw(page, "globe", "mean(lon + 2 * lat)", **group)).compute().m

    def value_at(lat, lon):
        if size := group.get("degrees"):
            return result.values[int((lat + 90) // size), int((lon + 180) // size)]
        return result.sel(lat=lat, method="nearest").values[np.argmax(np.cos(np.radians(result.lon.values - lon)))]

    places = survey(page)
    assert_drawn(places)
    expected = [value_at(90 - 180 * place.y, 360 * place.x - 180) for place in places]
    np.testing.assert_allclose([place.read for place in places], expected, rtol=1e-5)


@pytest.mark.parametrize("level", [0, 1, 3])
def test_each_trixel_has_the_colour_of_its_value(page, store, level):
    result = store.query(draw(page, "globe", "mean(lon + 2 * lat)", trixel=level)).compute().m
    places = survey(page)
    assert_drawn(places)
    assert all(np.isclose(result, place.read, rtol=1e-5).any() for place in places)
    errors = [abs(place.read - 360 * (place.x - place.y)) for place in places if 0.2 < place.y < 0.8]
    assert max(errors) < 250 / 2**level


@pytest.mark.parametrize("dataset", ["pacific", "sea"])
def test_a_grid_across_the_date_line_is_drawn_only_there(page, store, dataset):
    result = store.query(draw(page, dataset, "mean(if(lon < 0, lon + 360, lon))", grid=dataset)).compute().m
    places = [place for place in survey(page) if place.drawn is not None]
    assert_drawn(places)
    assert all(np.isclose(result, place.read, rtol=1e-5).any() for place in places)
    assert np.corrcoef([(place.x, place.read) for place in places], rowvar=False)[0, 1] > 0.99


@pytest.mark.parametrize("dataset", ["skewed", "odd_cap", "even_cap"])
def test_the_pointer_reads_the_cell_that_is_painted_under_it(page, dataset):
    draw(page, dataset, f"max({dataset}.v)", grid=dataset)
    places = survey(page)
    assert_drawn([place for place in places if place.drawn is not None])
    assert [place for place in places if place.drawn is None and not np.isnan(place.read)] == []


@pytest.mark.parametrize("dataset", ["odd_cap", "even_cap"])
def test_a_grid_that_holds_a_pole_is_painted_all_round_it(page, dataset):
    draw(page, dataset, f"max({dataset}.v)", grid=dataset)
    places = [place for place in survey(page) if place.drawn is not None]
    top = [place for place in places if place.y == min(each.y for each in places)]
    assert len(top) > 35 and len({place.read for place in top}) == (1 if dataset == "odd_cap" else 4)


def test_a_reload_keeps_the_text_that_began_as_an_example(page):
    page.get_by_role("link", name="Start a job").click()
    page.get_by_label("Job").fill("from: mine")
    page.reload()
    expect(page.get_by_label("Job")).to_have_value("from: mine", timeout=10_000)


def test_a_double_click_starts_one_job(page):
    submissions = []
    page.on("request", lambda request: request.url.endswith("/Submit") and submissions.append(request))
    page.get_by_role("link", name="New job").click()
    page.get_by_role("textbox").fill(json.dumps(JOB))
    page.get_by_role("button", name="Run").dblclick()
    expect(fact(page, "Job")).to_be_visible()
    assert len(submissions) == 1


def test_a_lone_value_has_its_date_and_units(page, data):
    run(page, time=["2015-01-30", "2015-01-31"], group={"time": "day"})
    expect(fact(page, "time")).to_have_text("2015-01-30")
    expect(fact(page, "top")).to_have_text(re.compile(rf"[\d.]+ {re.escape(data['rain'].rate.units)}"))


def test_the_pointer_reads_a_series(page, store):
    run(page, group={"time": "day"})
    page.locator("svg.chart").hover()
    expected = store.query(JOB | {"group": {"time": "day"}}).compute().n.sel(time="2015-01-31").item()
    expect(page.locator(".reading")).to_have_text(f"2015-01-31: {expected:.0f}")


@pytest.mark.parametrize("patch", [0, 500, -130_000_000])
def test_a_small_patch_has_the_colour_that_the_legend_gives_its_value(page, patch):
    draw(page, "globe", f"mean(if(lat > -50 and lat < -34 and lon > 64 and lon < 84, {patch}, 1))", degrees=2)
    places = survey(page)
    assert_drawn([place for place in places if place.read == patch])
    assert_drawn([place for place in places if place.read == 1])
    assert page.locator("svg.legend").evaluate(LABELS_OUTSIDE) == []


def test_boxes_that_are_smaller_than_a_pixel_are_drawn(page):
    draw(page, "globe", "max(1)", degrees=0.15)
    count = (
        "map => map.getContext('2d').getImageData(0, 0, 1600, 800).data.filter((v, i) => i % 4 == 0 && v > 99).length"
    )
    # Coastlines cover a few.
    assert page.get_by_label("Map").evaluate(count) > 0.95 * 90 * 180


def test_the_reading_follows_the_slider_and_an_empty_trixel_counts_zero(page):
    run(page, time=["2015-01-29", "2015-01-31"], group={"trixel": 5, "time": "day"})
    page.get_by_role("slider").focus()
    page.get_by_label("Map").hover()
    first = page.locator(".reading").inner_text()
    page.keyboard.press("ArrowRight")
    assert re.fullmatch(r"[1-9]\d*", page.locator(".reading").inner_text())
    assert first == "0"


def test_a_slider_of_members_shows_their_text(page):
    job = {"from": "members", "for_each": {"member": "members.member"}, "compute": {"n": "count(members.v)"}}
    run(page, time=None, group={"grid": "members", "by": {"member": "each"}}, **job)
    page.get_by_role("slider").press("ArrowRight")
    expect(page.get_by_text("r2i1p1f1")).to_be_visible()


@pytest.mark.parametrize("formula", ["* 130000000", "* -1e14", "* 1e-20", "/ 1000 + 1e9"])
def test_the_labels_of_a_series_are_whole_and_distinct(page, formula):
    run(page, group={"time": "day"}, compute={"m": f"mean(rain.rate) {formula}"})
    assert page.locator("svg.chart").evaluate(LABELS_OUTSIDE) == []
    labels = page.locator("svg.chart text").all_text_contents()
    assert len(set(labels)) == len(labels) > 5


def test_a_series_by_step_shows_its_gaps(page):
    job = {"from": "gappy", "time": ["2015-01-01", "2015-02-01"], "compute": {"n": "count(gappy.v)"}}
    run(page, group={"time": "step"}, **job)
    moves = re.findall(r"([ML])([\d.]+)", page.locator("svg.chart > path").get_attribute("d"))
    assert "".join(move for move, _ in moves) == "MLLML"
    steps = np.diff([float(x) for _, x in moves])
    np.testing.assert_allclose(steps / steps[0], [1, 1, 7, 1], rtol=1e-3)


@pytest.mark.parametrize("action", ["Run", "Explain"])
def test_a_refused_job_leaves_nothing_of_the_last(page, action):
    draw(page, "globe", "mean(globe.v)", degrees=10)
    page.get_by_role("textbox").fill("from: absent")
    page.get_by_role("button", name=action).click()
    expect(page.get_by_role("alert")).to_be_visible()
    assert page.locator("main").locator("canvas, dl, progress").count() == 0
    assert page.locator("main").get_by_role("button").all_inner_texts() == ["Run", "Explain"]


def test_a_job_that_fails_has_no_progress_bar(page):
    page.evaluate("location.hash = '#jobs/' + crypto.randomUUID()")
    expect(page.get_by_role("alert")).to_be_visible()
    assert page.get_by_role("progressbar").count() == 0


@pytest.mark.parametrize("name", ["means", "null"])
def test_the_first_job_on_means_with_an_odd_name_scans_their_first_step(page, name):
    page.get_by_role("link", name=name).click()
    expect(page.get_by_role("heading", name=name)).to_be_visible()
    page.get_by_role("link", name="Start a job").click()
    page.get_by_role("button", name="Run").click()
    expect(fact(page, "Cells scanned").or_(page.get_by_role("alert"))).to_be_visible()
    assert fact(page, "Cells scanned").all_inner_texts() == ["4"]


def test_the_tile_map_gives_up_an_earlier_date(page):
    page.get_by_role("link", name="Tiles").click()
    page.get_by_label("Date").wait_for()
    page.evaluate("() => { signals = []; fetch = (_, { signal }) => new Promise(() => signals.push(signal)); }")
    page.get_by_label("Date").fill("2015-01-30")
    page.get_by_label("Date").fill("2001-01-01")
    assert page.evaluate("signals.map(signal => signal.aborted)") == [True, False]
    assert page.get_by_role("cell").count() == 0


def test_empty_tiles_hide_no_long_one(page):
    def leaf(trixel, size):
        return {"report": {"tile": {"trixel": str(trixel)}, "bytes": str(size), "load": 0}}

    leaves = [leaf(root, 5000) for root in range(8, 16)] + [leaf(base, 0) for base in range(128, 256)]
    reply = {"leaves": leaves, "tileLevel": 2, "splits": 0, "pendingSplits": 0, "pendingMoves": 0}
    page.route("**/api/ShowMap", lambda route: route.fulfill(body=json.dumps(reply) + "\n"))
    page.get_by_role("link", name="Tiles").click()
    page.get_by_label("Map").hover(position={"x": 200, "y": 100})
    expect(page.locator(".reading")).to_contain_text("5 kB", timeout=20_000)


def test_cells_are_a_table_with_every_digit_and_no_address(page, store):
    job = {"from": "track", "group": {"cells": "each"}, "compute": {"when": "max(time)", "wind": "max(track.wind)"}}
    job["time"] = ["2015-01-01", "2016-01-01"]
    run(page, **job)
    expected = store.query(job).compute()
    cells = page.locator("table", has_text="when").get_by_role("row").nth(2).get_by_role("cell")
    expect(cells).to_have_count(3)
    assert [float(text) for text in cells.all_inner_texts()] == [1, expected.when[1], expected.wind[1]]
    assert page.get_by_role("button", name="Copy Zarr address").count() == 0


def test_a_series_is_a_line(page):
    run(page, group={"time": "step"})
    expect(page.locator("svg.chart > path")).to_have_attribute("d", re.compile("^M[^L]+(L[^L]+){11}$"))


def test_the_words_of_users_stay_text(page):
    run(page, where=MARKUP)
    expect(page.get_by_role("alert")).to_contain_text("<")
    regions = {"type": "FeatureCollection", "features": [box(41, 45, -3, 2, name=MARKUP), box(0, 1, 0, 1, name="sea")]}
    run(page, group={"regions": regions})
    expect(page.get_by_role("cell", name=MARKUP)).to_be_visible()
    expect(page.get_by_role("alert")).to_be_hidden()


def test_a_listed_job_that_is_too_large_to_draw_shows_its_counters(page, store):
    job = store.query(JOB | {"group": {"degrees": 0.15}}).submit()
    page.get_by_role("link", name="Jobs").click()
    page.get_by_role("link", name=job.id).click()
    expect(page.get_by_text("too large to draw")).to_be_visible()
    expect(fact(page, "Cells scanned")).to_have_text(f"{job.report()['cells_scanned']:,}")


def test_the_tile_map_lists_the_largest_tile_first(page, cluster):
    page.get_by_role("link", name="Tiles").click()
    expect(page.get_by_role("heading", name="Hottest tiles")).to_be_visible()
    expect(page.get_by_role("cell").first).to_have_text(str(cluster.json("map")["tiles"][0]["trixel"]))


def test_nodes_and_links(page, cluster):
    page.get_by_role("link", name="Nodes").click()
    expect(fact(page, "Nodes")).to_have_text("2 up, 0 down")
    expect(page.get_by_role("row").last).to_have_text(re.compile(rf"{cluster.sites()[1]}\d+ ms.* [kM]B"))


def test_nodes_shows_a_dead_site_a_drained_node_and_what_is_at_risk(page):
    def worsen(route):
        reply = route.fetch().json()
        reply["nodes"][0] |= {"draining": True, "slots": 0, "voter": False}
        reply["nodes"][1]["up"] = False
        reply["risk"]["belowCopyRule"] = 0.5
        route.fulfill(body=json.dumps(reply) + "\n")

    page.route("**/api/Status", worsen)
    page.get_by_role("link", name="Nodes").click()
    expect(fact(page, "Nodes")).to_have_text("1 up, 1 down")
    shown = page.locator("main").inner_text()
    assert all(words in shown for words in ("50% of tiles", "drained", "no answer")) and " ms" not in shown


def test_its_calls_need_a_token_and_a_sound_request(cluster):
    base, token = cluster.nodes()[0]["http"], cluster.env()["TRIXEL_TOKEN"]

    def post(method, body, token=token):
        return status(f"{base}/api/{method}", token, method="POST", data=body)

    assert [post("Status", "{}", each) for each in (token, None, "false")] == [200, 401, 401]
    assert post("DropDataset", "{}") == 404
    for body in ("", "[" * 30_000, '{"job": 1}', '{"other": 1}', json.dumps({"job": "x" * 40_000})):
        assert post("Fetch", body) == 400
    assert "default-src 'self'" in request(base).headers["Content-Security-Policy"]
    assert status(base + "/console/absent.js") == 404
