#!/usr/bin/python3
"""Draws the waits against the load from compare.py's results, or the waits through one run of the clinic."""

import argparse
import json
from pathlib import Path
from typing import Any

from matplotlib.figure import Figure


def draw_load(figure: Figure, results: dict[str, Any]) -> None:
    for axes, wait in zip(figure.subplots(1, 3, sharey=True), ("view", "open", "save")):
        for system, runs in results.items():
            trials = runs.get("clinic-search", [])
            if trials:
                axes.loglog([trial["requests_per_s"] for trial in trials],
                            [trial["waits"][wait]["p99_ms"] for trial in trials], "o", markersize=4,
                            label=system)
        axes.set(title=f"Serial {wait}", xlabel="requests/s carried")
        axes.grid(alpha=0.3)
    figure.axes[0].set_ylabel("p99 wait (ms)")
    figure.axes[0].legend()


def draw_timeline(figure: Figure, results: dict[str, Any]) -> None:
    if "timeline" not in results:
        results = max(results["larch"]["failover"], key=lambda run: float(run["longest_stall_ms"]))
    timeline = results["timeline"]
    width = timeline["slot_ns"] / 1e9
    times = [slot * width for slot in range(len(timeline["requests"]))]
    waits, load = figure.subplots(2, 1, sharex=True, height_ratios=(2, 1))
    for column, label in (("max_ms", "longest"), ("p99_ms", "p99"), ("p50_ms", "p50")):
        waits.step(times, [wait or None for wait in timeline[column]], where="post", label=label)
    waits.set(yscale="log", ylabel="wait (ms)", title="Views, opens and saves, by their intended start")
    waits.legend()
    load.step(times, [count / width for count in timeline["requests"]], where="post")
    load.set(xlabel="seconds", ylabel="requests/s", ylim=(0, None))
    for axes in (waits, load):
        axes.grid(alpha=0.3)


def main() -> None:
    plots = {"load": draw_load, "timeline": draw_timeline}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plot", choices=list(plots))
    parser.add_argument("results", type=Path,
                        help="from compare.py; for a timeline, also from larch bench --json")
    parser.add_argument("image", type=Path, help="a .svg or .png file to write")
    arguments = parser.parse_args()
    figure = Figure(figsize=(10, 4), layout="constrained")
    try:
        plots[arguments.plot](figure, json.loads(arguments.results.read_text()))
    except (OSError, ValueError, KeyError) as error:
        parser.error(f"{arguments.results} has no such results: {error}")
    figure.savefig(arguments.image)


if __name__ == "__main__":
    main()
