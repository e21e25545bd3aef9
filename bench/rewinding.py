#!/usr/bin/python3
"""Times a checkpoint and a rewind of an M process, and counts its memory. It needs no cluster."""

import argparse
import os
import re
import statistics
import subprocess
import tempfile
from pathlib import Path

# Local variables of 100 bytes, and how many an action changes, out of twice as many on different pages.
SHAPES = {"small": (0, 0), "like VistA": (40_000, 180), "large": (1_000_000, 180)}

# src/gtm/library/rewind/proof.cpp explains the keywords.
PROGRAM = '''\
cost set size=$piece($zcmdline," "),changes=$piece($zcmdline," ",2),runs=$piece($zcmdline," ",3)
 for i=1:1:size set kept(i)=$justify(i,100)
 for round=1:1:300 do act,time:runs
 write "end",! read i quit
act for i=1:1:changes set kept($random(changes*2)*100+1)=round
 quit
time set i=$view("#start",0),start=$view("#took") do act
 if '$view("#start",0) do act if $view("#back")
 set back=$view("#took"),i=$view("#drop") write start," ",back,!
 quit
'''


def megabytes(process: int) -> float:
    """Its own memory, and the saved image, of which /proc counts only the pages that are mapped."""
    anonymous = re.findall(r"Pss_Anon: +(\d+)", Path(f"/proc/{process}/smaps_rollup").read_text())[0]
    images = [file for file in Path(f"/proc/{process}/fd").iterdir() if "larch-image" in os.readlink(file)]
    return (int(anonymous) * 1024 + sum(image.stat().st_blocks for image in images) * 512) / 1e6


def measure(larch: Path, folder: str, shape: tuple[int, int], way: str) -> str:
    script = ('eval "$("$0" gtm-env --agent none --cluster 0123456789abcdef .)";'
              'export larch_gtm_proof="$larch_gtm_layout";'
              f'exec "$gtm_dist/mumps" -run cost {shape[0]} {shape[1]} {int(way != "none")}')
    with subprocess.Popen(["sh", "-c", script, larch], cwd=folder, env={**os.environ, "larch_gtm_image": way},
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        assert process.stdout
        rounds = []
        while (line := process.stdout.readline()) != "end\n":
            start, back = map(int, line.split())
            rounds.append((start, back))
        times = [rounds[0][0], *map(statistics.median, zip(*rounds))] if rounds else []
        return f"{megabytes(process.pid):8.1f}" + "".join(f"{time:12.0f}" for time in times)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--larch", type=Path, default=Path("build/larch"))
    larch = parser.parse_args().larch.resolve()
    print(f"{'':22}{'MB':>8}{'first, µs':>12}{'checkpoint':>12}{'rewind':>12}")
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "cost.m").write_text(PROGRAM)
        for name, shape in SHAPES.items():
            for way in ["none", "tracked", "compared"]:
                print(f"{name:12}{way:10}{measure(larch, folder, shape, way)}", flush=True)


if __name__ == "__main__":
    main()
