"""The console, in Chromium. Each test leaves a screenshot in its temporary folder."""

import json
import re
import shutil

import pytest
from playwright.sync_api import expect, sync_playwright

from harness.notebook_data import box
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
    page.get_by_role("textbox").fill(json.dumps(JOB | changes))
    page.get_by_role("button", name="Run").click()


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
    inside = "async () => d3.geoContains((await import('./console/shapes.js')).trixel(62), [10, 10])"
    assert page.evaluate(inside)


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
