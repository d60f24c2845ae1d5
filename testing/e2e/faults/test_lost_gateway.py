"""A gateway that has lost the route to its own site does no more harm than if it were dead."""

from harness.cluster import eventually
from harness.known import load, write_globe
from harness.wired import Wired


def test_it_is_not_believed_about_its_neighbours(tmp_path):
    with Wired(tmp_path, {"oslo": 1, "lima": 7, "pune": 1}, lone="lima-4") as federation:
        federation.start()
        federation.cut("lima")

        def down():
            return {node["name"] for node in federation.call("status", json=True).json()["nodes"] if not node["up"]}

        eventually(lambda: down() <= {"lima-4"}, "status shows the sound nodes")
        load(federation, "rain", write_globe(tmp_path / "rain.nc", 10))
