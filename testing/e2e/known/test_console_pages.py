"""Pages of the console that fail, or do not say why."""

import pytest

from harness.known import known_bug, load, promise, within, write_globe
from harness.users import User
from python.test_console import browser, sign_in  # noqa: F401


@pytest.fixture
def cluster(federation, tmp_path):
    cluster = federation(1, 1).cluster
    load(cluster, "obs", write_globe(tmp_path / "obs.nc", 30))
    return cluster


def open_tiles(browser, cluster, token, meanwhile=lambda: None):  # noqa: F811
    page = browser.new_page()
    page.goto(cluster.nodes()[0]["http"])
    sign_in(page, token)
    page.get_by_role("heading", name="Datasets").or_(page.get_by_role("table")).first.wait_for(timeout=120_000)
    meanwhile()
    page.get_by_role("link", name="Tiles").click()
    assert within(120, lambda: page.get_by_role("alert").count() or page.get_by_label("Map").count())
    return page.get_by_role("alert").all_inner_texts()


@known_bug("B1400")
def test_tiles_are_shown_beside_a_restricted_dataset(browser, cluster, tmp_path):  # noqa: F811
    load(cluster, "secret", tmp_path / "obs.nc")
    cluster.json("dataset", "restrict", "secret")
    promise(not (errors := open_tiles(browser, cluster, User.add(cluster, "ada").token)), errors)


@known_bug("B1401")
def test_a_page_says_that_its_node_has_died(browser, cluster):  # noqa: F811
    (error,) = open_tiles(browser, cluster, cluster.env()["TRIXEL_TOKEN"], lambda: cluster.kill(*cluster.names()))
    promise("node" in error, error)
