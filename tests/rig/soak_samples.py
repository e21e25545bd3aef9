"""What the soak measures of processes, folders and the clinic."""

import collections
import contextlib
import http.client
import json
import os
import statistics
import subprocess
import time
from pathlib import Path


def metrics(port):
    """Summed over labels, and empty if the process doesn't answer."""
    found = collections.Counter()
    with contextlib.suppress(OSError, http.client.HTTPException), contextlib.closing(
            http.client.HTTPConnection("127.0.0.1", port, timeout=1)) as connection:
        connection.request("GET", "/metrics")
        for line in connection.getresponse().read().decode().splitlines():
            if line.startswith("larch_"):
                name, value = line.removeprefix("larch_").rsplit(" ", 1)
                found[name.split("{")[0]] += float(value)
                if 'outcome="applied"' in name:
                    found["runs_applied_total"] += float(value)
                found["metric_lines"] += 1
    if "heap_bytes" in found:  # Write buffers count in the store's memory, but are not on the heap.
        blocks = found["store_memory_bytes"] - found["store_memtable_bytes"]
        found["heap_less_blocks_bytes"] = found["heap_bytes"] - blocks
    return dict(found)


def usage(pid):
    """Empty if it has ended. Its processor time includes that of the children that it has waited for."""
    try:
        status = dict(line.split(":", 1) for line in Path(f"/proc/{pid}/status").read_text().splitlines())
        ticks = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[11:15]
        return {"private_bytes": 1024 * int(status["RssAnon"].split()[0]),
                "shared_bytes": 1024 * int(status["RssShmem"].split()[0]),
                "threads": int(status["Threads"]),
                "descriptors": len(os.listdir(f"/proc/{pid}/fd")),
                "mappings": Path(f"/proc/{pid}/maps").read_bytes().count(b"\n"),
                "cpu_seconds_total": sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")}
    except (OSError, KeyError):
        return {}


def usage_of_children(parents):
    children = subprocess.run(["pgrep", "-P", ",".join(map(str, parents))], stdout=subprocess.PIPE, text=True)
    each = list(filter(None, map(usage, children.stdout.split())))
    found = {"processes": len(each), "cpu_seconds_total": sum(one.pop("cpu_seconds_total") for one in each)}
    for name in each[0] if each else []:
        found[name] = statistics.fmean(one[name] for one in each)
        found[f"most_{name}"] = max(one[name] for one in each)
    return found


def disk_bytes(*paths):
    """Files may vanish meanwhile."""
    done = subprocess.run(["du", "-scB1", os.devnull, *paths], capture_output=True, text=True)
    return int(done.stdout.split()[-2])


class Machine:
    """What the soak's cores are worth. Waits follow that, so they show ageing only while it stays level."""

    def __init__(self):
        self._cores = {f"cpu{core}" for core in os.sched_getaffinity(0)}
        self._ticks = self._read_ticks()

    def since_last(self):
        before, self._ticks = self._ticks, self._read_ticks()
        spent = [new - old for new, old in zip(self._ticks, before)]
        *_, idle, waiting, _, _, stolen = (len(self._cores) * each / max(sum(spent), 1) for each in spent)
        began = time.thread_time()
        sum(number * number for number in range(20_000))
        return {"idle_cores": idle + waiting, "stolen_cores": stolen,
                "fixed_work_ms": 1000 * (time.thread_time() - began)}

    def _read_ticks(self):
        lines = map(str.split, Path("/proc/stat").read_text().splitlines())
        rows = [words[1:9] for words in lines if words[0] in self._cores]
        return [sum(int(row[column]) for row in rows) for column in range(8)]


class Progress:
    """Reads what the clinic's parts print."""

    def __init__(self, logs):
        self._read = dict.fromkeys(logs, 0)
        self._rates = {}

    def since_last(self):
        """Each wait is the worst part's. Raises if one has had a wrong answer, or lost a session."""
        found = {}
        for log in self._read:
            for report in self._new_reports(log):
                assert not report["failures"], f"{log}: {report['failures']}"
                self._rates[log] = report["requests_per_s"]
                found["requests_per_s"] = statistics.fmean(self._rates.values()) * len(self._read)
                for wait in ("view", "open", "save"):
                    for figure in ("p50_ms", "p99_ms", "max_ms"):
                        name = f"{wait}_{figure}"
                        found[name] = max(found.get(name, 0), report["waits"][wait][figure])
        return found

    def _new_reports(self, log):
        with log.open("rb") as file:
            file.seek(self._read[log])
            lines = [line for line in file.read().splitlines(keepends=True) if line.endswith(b"\n")]
        self._read[log] += sum(map(len, lines))
        return [json.loads(line) for line in lines if line.startswith(b"{")]
