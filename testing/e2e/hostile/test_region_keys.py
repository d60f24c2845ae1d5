"""A node keeps nothing of the regions that it has parsed."""

import json

import pytest

from harness.known import load, total_of, write_globe

SQUARE = {"type": "Polygon", "coordinates": [[[-170, -80], [170, -80], [170, 80], [-170, 80], [-170, -80]]]}


@pytest.fixture(scope="module")
def cluster_options():
    return {"sites": 1, "nodes_per_site": 1}


def test_the_keys_of_regions_are_not_kept(mirror, cluster, tmp_path):
    """Each file has 7 MB of keys of its own. If they were kept, the 27th would exhaust the heap."""
    load(cluster, "rain", write_globe(tmp_path / "rain.nc", 10))
    regions = tmp_path / "regions.geojson"
    job = mirror.write(total_of("rain") | {"group": {"regions": str(regions)}})
    for number in range(36):
        properties = {f"Ω{number}.{key}.{'x' * 49_000}": 0 for key in range(150)}
        features = [{"type": "Feature", "properties": properties, "geometry": SQUARE}]
        regions.write_text(json.dumps({"type": "FeatureCollection", "features": features}, ensure_ascii=False), "utf-8")
        cluster.call("explain", job).succeeded()
