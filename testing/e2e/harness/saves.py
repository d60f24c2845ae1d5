"""Saves results as datasets, and checks them against the reference's stages."""

from trixel_reference import compare

ALWAYS = ["1900-01-01", "2100-01-01"]


def save(mirror, name, job, **options):
    report = mirror.cluster.json("run", mirror.write(job), save=name, cwd=mirror.folder, **options)
    assert report["version"] > report["snapshot"], report
    return report


def check_saved(mirror, name, stage, partner=None):
    """Reads every value of a dataset, and joins it to a partner, whose cells show its extents."""
    shown = mirror.cluster.json("dataset", "show", name)
    loops = {each["name"]: f"each_{each['name']}" for each in shown["variables"][0]["dimensions"]}
    has_time = shown["timing"] != "timeless"
    by = {"by": dict.fromkeys(loops.values(), "each")} if loops else {}
    common = {"compute": {each["name"]: f"sum({name}.{each['name']})" for each in shown["variables"]}}
    if loops:
        common |= {"for_each": {loop: f"{name}.{each}" for each, loop in loops.items()}, "select": {name: loops}}
    whole = {"from": name, "group": {"grid": name, **by}}
    jobs = [whole | {"time": ALWAYS, "group": whole["group"] | {"time": "step"}} if has_time else whole]
    if partner:
        within = {"within": "bounds"} if shown["timing"] == "intervals" else {}
        join = {name: {"match": "cell", **within}}
        jobs.append({"from": partner, "time": ALWAYS, "join": join, "group": {"degrees": 10, **by}})
    for job in jobs:
        expected = mirror.reference.run(mirror.write({"with": {name: stage}} | job | common), mirror.reference.version)
        try:
            compare(mirror.run(job | common)["output"], expected)
        except AssertionError as error:
            raise AssertionError(f"{error}\n{stage}\n{job}") from error
