"""Plots the soak's samples, and says which don't level off."""

import collections
import itertools
import json
import re
import statistics

# These count events, or say nothing of a size.
NOT_SIZES = re.compile(r".*(_total|_index|_timestamp_seconds|_seconds_(bucket|count|sum))"
                       r"|term|epoch|(newest_)?format"
                       r"|disk_(free|size)_bytes|store_((compacted|flushed)_bytes|longest_write_us"
                       r"|writes_over_100_ms|views_revoked|keys_killed_one_by_one)")
OF_THE_MACHINE = ["idle_cores", "stolen_cores", "fixed_work_ms", "load_average"]
ONLY_PLOTTED = re.compile("|".join([".*_max_ms", *OF_THE_MACHINE]))
# The clinic never deletes an order.
WITH_THE_DATA = re.compile(r"store_(file_bytes|tables|memory_needed_bytes)|disk_reserve_bytes"
                           r"|(store|backups|copy|messages|whole)_disk_bytes")
LEAST_RISE = 0.05
MECHANISMS = ["run_tries", "conflicts", "claims", "receipts", "recalls", "news_updates", "terms_led",
              "snapshots", "expiries", "contradictions"]


def read_lines(path):
    """A killed run may have left half a line."""
    return map(json.loads, path.read_text().split("\n")[:-1] if path.exists() else [])


def rises(points):
    """Of a counter that starts again with its process: the time, the seconds passed and the rise."""
    return [(time, time - before, value - old if value >= old else 0)
            for (before, old), (time, value) in itertools.pairwise(points)]


def read_series(folder):
    series = collections.defaultdict(dict)
    for sample in read_lines(folder / "samples.jsonl"):
        for name, value in sample["figures"].items():
            series[name].setdefault(sample["of"], []).append((sample["seconds"], value))
    for owner, points in series["cpu_seconds_total"].items():
        series["cores"][owner] = [(time, rise / passed) for time, passed, rise in rises(points)]
    return series


def quarters(points, start, end):
    """The median of each, or None if one has under three samples."""
    edges = [start + (end - start) * number / 4 for number in range(5)]
    parts = [[value for time, value in points if low <= time < high]
             for low, high in itertools.pairwise(edges)]
    return list(map(statistics.median, parts)) if min(map(len, parts)) >= 3 else None


def grows(name, medians):
    """The first quarter is for warming up."""
    _, second, third, last = medians
    least = max(LEAST_RISE * second, 64 << 10 if name.endswith("_bytes") else 2)
    return second <= third < last and last - second >= least


def plot(series, start, end, folder):
    try:
        import soak_plots
    except ImportError:
        return print("No plots: install python3-matplotlib, and run again with --summarize.")
    faults = folder / "faults.txt"
    soak_plots.plot_overview(series, start, end, faults.exists() and faults.read_text().count("\n"), folder)
    sizes = {name: lines for name, lines in series.items() if not NOT_SIZES.fullmatch(name)}
    soak_plots.plot_everything(sizes, start, end, folder)


def print_totals(series):
    def values(name):
        return [value for points in series[name].values() for _, value in points] or [0]

    cores = {owner: statistics.fmean(value for _, value in points)
             for owner, points in series["cores"].items() if points}
    print(f"Requests a second: {statistics.fmean(values('requests_per_s')):,.0f}.",
          f"Most disk: {max(values('whole_disk_bytes')) / 1e9:.1f} GB. Cores: {sum(cores.values()):.1f}.")
    counts = {name: sum(rise for points in series[f"{name}_total"].values() for *_, rise in rises(points))
              for name in MECHANISMS}
    print("Counted:", ", ".join(f"{count:,.0f} {name}" for name, count in counts.items()))


def summarize(folder):
    """Returns whether the steady phase leaves a doubt."""
    series = read_series(folder)
    print_totals(series)
    phases = {phase["name"]: phase for phase in read_lines(folder / "phases.jsonl")}
    last = max((time for time, _ in series["whole_disk_bytes"].get("rig", [])), default=0)
    steady = phases.get("steady", {"seconds": last, "victims": []})
    start, end = steady["seconds"], phases.get("last storm", {"seconds": last})["seconds"]
    judged = {(name, owner): medians for name, lines in series.items()
              if not NOT_SIZES.fullmatch(name) and not ONLY_PLOTTED.fullmatch(name)
              for owner, points in lines.items()
              if owner not in steady["victims"] and (medians := quarters(points, start, end))}
    rising = sorted(key for key, medians in judged.items() if grows(key[0], medians))
    growing = [key for key in rising if not WITH_THE_DATA.fullmatch(key[0])]
    print(f"{len(growing)} of {len(judged)} figures don't level off, by their medians in each quarter of "
          f"{(end - start) / 60:.1f} steady minutes." if judged else "The run is too short to judge.")
    for name, owner in sorted(rising, key=growing.__contains__):
        print("  GROWS        " if (name, owner) in growing else "  with the data", f"{owner:10} {name:32}",
              *(f"{median:16,.1f}" for median in judged[name, owner]))
    for name in OF_THE_MACHINE:
        if medians := quarters(series[name].get("rig", []), start, end):
            print(f"  {'the machine':24} {name:32}", *(f"{median:16,.2f}" for median in medians))
    carried = judged.get(("requests_per_s", "clinic"))
    lags = carried is not None and min(carried[1:]) < steady["rate"]
    if lags:
        print("THE LOAD LAGGED. Requests a second:", *(f"{median:,.0f}" for median in carried))
    plot(series, start, end, folder)
    return bool(growing) or lags or not judged
