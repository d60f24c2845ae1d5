"""How far answers are from the exact ones, and which are wrong."""

import math

import numpy as np

# Sums of doubles in another order may differ by this much. Trixel's may not differ at all.
PEERS_TOLERANCE = 1e-12
FAR_OFF = {"max_error": math.inf, "bit_exact": False}


def compare(found, exact):
    """`max_error` is relative. It is infinite if a count differs, or a group is empty or absent in only one."""
    if np.size(found) != exact.size:
        return FAR_OFF
    found = np.asarray(found, "f8").reshape(exact.shape)
    if not (np.array_equal(found[1], exact[1]) and np.array_equal(np.isnan(found[0]), np.isnan(exact[0]))):
        return FAR_OFF
    differs = (found[0].view("i8") != exact[0].view("i8")) & ~np.isnan(exact[0])
    errors = np.abs(found[0] - exact[0])[differs] / np.maximum(np.abs(exact[0][differs]), np.finfo("f8").tiny)
    return {"max_error": float(errors.max(initial=0)), "bit_exact": not differs.any()}


def worst(comparisons):
    return max(comparisons, key=lambda each: (each["max_error"], not each["bit_exact"]), default={})


def wrong_answers(figures):
    wrong = [f"Trixel: {job}" for job, timed in figures.get("jobs", {}).items() if not timed["bit_exact"]]
    wrong += [
        f"Trixel, reusing: {job}" for job, timed in figures.get("jobs_reusing", {}).items() if not timed["bit_exact"]
    ]
    if not figures.get("series", {}).get("bit_exact", True):
        wrong.append("Trixel: the series")
    for peer, jobs in figures["peers"].items():
        wrong += [f"{peer}: {job}" for job, timed in jobs.items() if timed.get("max_error", 0) > PEERS_TOLERANCE]
    return wrong
