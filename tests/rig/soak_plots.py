"""Draws the soak's samples: one page for the manual, and five with every figure."""

import itertools
import re
import statistics

from matplotlib import colormaps
from matplotlib.figure import Figure

PAGES = {"waits": r".*_ms|requests_per_s|.*cores|strain|load_average",
         "memory": r".*(private|heap|shared|memory|memtable|cache).*_bytes",
         "descriptors": r".*(descriptors|threads|mappings|processes)",
         "disk": r".*_bytes|kept_.*",
         "tables": r".*"}
# Each line has a label, a figure, and the kind of process whose largest is drawn.
OVERVIEW = {
    "Requests a second": [("", "requests_per_s", "clinic")],
    "Median wait, ms": [(wait, f"{wait}_p50_ms", "clinic") for wait in ("save", "open", "view")],
    "p99 wait, ms": [(wait, f"{wait}_p99_ms", "clinic") for wait in ("save", "open", "view")],
    "Memory of a server, MB": [("private", "private_bytes", "server"),
                               ("store's cache", "store_memory_bytes", "server")],
    "Memory of an agent, MB": [("private", "private_bytes", "agent"), ("cache", "cache_bytes", "agent"),
                               ("shared", "shared_bytes", "agent")],
    "Private memory of an M process, MB": [("largest", "most_private_bytes", "mumps"),
                                           ("mean", "private_bytes", "mumps")],
    "Descriptors": [("server", "descriptors", "server"), ("agent", "descriptors", "agent"),
                    ("M process", "most_descriptors", "mumps")],
    "Disk of a server, MB": [("store", "store_disk_bytes", "server"), ("log", "log_disk_bytes", "server"),
                             ("feed", "changes_disk_bytes", "server")],
    "Cached ranges": [("leased by a server", "ranges", "server"), ("in an agent", "cache_ranges", "agent")],
    "Locks and sessions": [("locks", "locks", "server"), ("sessions", "sessions", "server")],
    "Waiting sessions": [("for a lock", "lock_waits", "server"), ("for caches", "held_requests", "server")],
    "Reads and views": [("reads in progress", "reads_in_progress", "server"), ("views", "views", "server")],
}
ONE_SAMPLING = 0.5  # Seconds.
NEIGHBOURS = 7  # On each side, in a running median.


def largest(lines, kind):
    """Of each sampling, as minutes and values."""
    merged = []
    for time, value in sorted(itertools.chain(*(lines[owner] for owner in lines if owner.startswith(kind)))):
        if merged and time < merged[-1][0] + ONE_SAMPLING:
            value = max(value, merged.pop()[1])
        merged.append((time, value))
    return [time / 60 for time, _ in merged], [value for _, value in merged]


def running_medians(values):
    return [statistics.median(values[max(0, at - NEIGHBOURS):at + NEIGHBOURS + 1])
            for at in range(len(values))]


def plot_overview(series, start, end, faults, folder):
    last = max(largest(series["whole_disk_bytes"], "rig")[0] + [0.1])
    figure = Figure(figsize=(12, 10), layout="constrained")
    figure.suptitle(f"A soak with {faults:d} faults. In the grey storms they strike any server, or all.\n"
                    "Pale lines are the samples, each of the worst process of its kind. "
                    f"Dark lines are medians of {2 * NEIGHBOURS + 1}.", fontsize=11)
    figure.get_layout_engine().set(w_pad=0.12)
    grid = figure.subplots(len(OVERVIEW) // 3, 3, sharex=True)
    for axes, (title, lines) in zip(grid.flat, OVERVIEW.items(), strict=True):
        for storm in (0, start / 60), (end / 60, last):
            axes.axvspan(*storm, color="0.92")
        for label, name, kind in lines:
            minutes, values = largest(series[name], kind)
            if name.endswith("_bytes"):
                values = [value / 1e6 for value in values]
            line, = axes.plot(minutes, running_medians(values), label=label, linewidth=1.3, zorder=3)
            axes.plot(minutes, values, color=line.get_color(), linewidth=0.5, alpha=0.3)
        if title.endswith("ms"):
            axes.set_yscale("log", nonpositive="mask")
            axes.set_ylim(top=4 * axes.get_ylim()[1])
        else:
            axes.set_ylim(0, 1.2 * axes.get_ylim()[1])  # With room for the legend.
        axes.set_xlim(0, last)
        axes.set_title(title, fontsize=10, loc="left")
        axes.yaxis.set_major_formatter("{x:,.10g}")
        axes.spines[["top", "right"]].set_visible(False)
        if len(lines) > 1:
            axes.legend(fontsize=8, ncols=3, loc="upper left", frameon=False)
    for axes in grid[-1]:
        axes.set_xlabel("minutes")
    figure.savefig(folder / "soak.png", dpi=90)


def plot_everything(series, start, end, folder):
    owners = sorted({owner for lines in series.values() for owner in lines})
    left = {name for name, lines in series.items()
            if any(value for line in lines.values() for _, value in line)}
    for page, pattern in PAGES.items():
        names = sorted(name for name in left if re.fullmatch(pattern, name))
        left -= set(names)
        rows = max(1, (len(names) + 3) // 4)
        figure = Figure(figsize=(20, 3 * rows), layout="constrained")
        for number, name in enumerate(names, 1):
            axes = figure.add_subplot(rows, 4, number, title=name, xlabel="minutes")
            axes.axvspan(start / 60, end / 60, color="0.95")
            for owner, points in series[name].items():
                axes.plot([time / 60 for time, _ in points], [value for _, value in points], label=owner,
                          linewidth=1, color=colormaps["tab20"](owners.index(owner) % 20))
            axes.set_yscale("symlog" if name.endswith("_ms") else "linear")
            axes.set_ylim(bottom=0)
            axes.legend(fontsize=6, ncols=2, loc="upper left")
        figure.savefig(folder / f"{page}.png", dpi=80)
