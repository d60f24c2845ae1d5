"""The figures as compact tables."""

from .jobs import JOBS, MAIN


def describe(figures):
    sections = (_setting, _headlines, _generality, _reusing, _ingest, _acknowledgements, _bulk, _cost, _series)
    return "\n\n".join(text for section in sections if (text := section(figures)))


def _setting(figures):
    return "Seed {seed}, {days} days, {cores} cores; Trixel as {sites} x {nodes_per_site} nodes.".format(**figures)


def _headlines(figures):
    ours = figures.get("jobs", {})
    tables = []
    for job in (job.name for job in JOBS.values() if job.peer):
        rows = [
            [name, *_timing(jobs[job]), _ratio(ours[job], jobs[job]) if job in ours else "", _check(jobs[job])]
            for name, jobs in ({"Trixel": ours} | figures["peers"]).items()
            if job in jobs
        ]
        tables.append(_table([job, "s (range)", "M/s/core", "CPU s", "Trixel is", "error"], rows))
    return "\n\n".join(filter(None, tables))


def _generality(figures):
    jobs = figures.get("jobs", {})
    rows = [
        [name, *_timing(timed), _ratio(jobs[MAIN.name], timed) if MAIN.name in jobs else "", _check(timed)]
        for name, timed in jobs.items()
        if not JOBS[name].peer
    ]
    return _table(["Trixel", "s (range)", "M/s/core", "CPU s", "over main", "error"], rows)


def _reusing(figures: dict) -> str:
    rows = []
    for name, timed in figures.get("jobs_reusing", {}).items():
        peers = [jobs[name] for jobs in figures["peers"].values() if name in jobs]
        best = max(peers, key=lambda peer: peer["cells_per_second_per_core"], default=None)
        ratios = _ratio(timed, figures["jobs"][name]), _ratio(timed, best) if best else ""
        rows.append([name, *_timing(timed), *ratios, _check(timed)])
    return _table(
        ["Trixel, reusing", "s (range)", "M/s/core", "CPU s", "over its scan", "over best peer", "error"], rows
    )


def _ingest(figures):
    rows = [
        [
            name,
            f"{ingest['seconds']:.1f}",
            f"{ingest['cells_per_second_per_client_core'] / 1e6:.1f}",
            f"{ingest['bytes'] / 1e6:.0f}",
            f"{ingest['bytes'] / ingest['zarr_zstd_bytes']:.2f}x",
        ]
        for name, ingest in figures.get("ingest", {}).items()
    ]
    return _table(["ingest", "s", "M/s/client core", "MB a copy", "over Zarr zstd"], rows)


def _acknowledgements(figures):
    rows = [
        [site, _spread(timed), f"{timed['longest_round_trips']:.1f}"]
        for site, timed in figures.get("acknowledgements", {}).items()
    ]
    return _table(["acknowledged at", "s (range)", "longest round trips"], rows)


def _bulk(figures):
    rows = [
        [
            name,
            *(f"{load[key]:.1f}" for key in ("seconds", "client_seconds")),
            f"{load['mbit_per_second']:.0f}",
            " ".join(f"{each:.1f}" for each in load["node_ms_per_mb"]),
        ]
        for name, load in figures.get("bulk", {}).items()
    ]
    return _table(["bulk load", "s", "client's core-s", "Mbit/s", "each node's ms a stored MB"], rows)


def _cost(figures: dict) -> str:
    rows = []
    for name, load in figures.get("cost", {}).items():
        nodes = load["node_seconds"]
        total = load["client_seconds"] + sum(nodes)
        spent = (load["client_seconds"], sum(nodes), load["xarray_seconds"])
        rows.append(
            [
                name,
                f"{load['seconds']:.1f}",
                *(f"{1e9 * seconds / load['cells']:.1f}" for seconds in spent),
                f"{total / load['xarray_seconds']:.1f}x",
                f"{max(nodes) * len(nodes) / sum(nodes):.2f}x",
                f"{load['later_seconds'] / total:.0%}",
            ]
        )
    header = ["six copies", "s", "client ns/cell", "nodes", "xarray", "over xarray", "busiest node", "afterwards"]
    return _table(header, rows)


def _series(figures):
    text = "Ten-year series: {cold_seconds:.2f} s cold, {just_started_seconds:.2f} s on nodes just started, "
    return "series" in figures and (text + "{warm_seconds:.2f} s warm.").format(**figures["series"])


def _timing(timed):
    return _spread(timed), f"{timed['cells_per_second_per_core'] / 1e6:.1f}", f"{timed['cpu_seconds']:.2f}"


def _spread(timed):
    return f"{timed['median_seconds']:.3f} ({min(timed['seconds']):.3f}-{max(timed['seconds']):.3f})"


def _ratio(one, other):
    return f"{one['cells_per_second_per_core'] / other['cells_per_second_per_core']:.2f}x"


def _check(timed):
    if "bit_exact" not in timed:
        return ""
    return "exact" if timed["bit_exact"] else f"{timed['max_error']:.0e}"


def _table(header, rows):
    if not rows:
        return ""
    widths = [max(map(len, column)) for column in zip(header, *rows, strict=True)]
    lines = ("  ".join([row[0].ljust(widths[0]), *map(str.rjust, row[1:], widths[1:])]) for row in [header, *rows])
    return "\n".join(line.rstrip() for line in lines)
