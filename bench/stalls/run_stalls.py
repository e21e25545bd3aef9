#!/usr/bin/env python3
"""Runs legal but heavy uses of Larch, each on a fresh cluster beside a bystander who edits a chart.

It fails if the bystander ever waits 100 ms longer than its link needs, if the leader changes without cause,
or if an answer is wrong. The cases are the functions marked @case in the files named *_cases.py.
"""

import argparse
import dataclasses
import importlib
import json
import resource
import sys
import tempfile
import traceback
from contextlib import ExitStack
from pathlib import Path

from stage import CASES, HERE, Scene, Stage

LIMIT_MS = 100
HEADER = (f"{'':<34}{'scale':>6}{'seconds':>9}{'calls':>8}{'median':>9}{'p99':>9}{'longest':>9}"
          f"{'elections':>11}")


def play(name: str, scale: float, options: argparse.Namespace) -> list[Scene]:
    with ExitStack() as cleanup:
        folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="larch-stalls-")))
        stage = Stage(options.build.resolve(), folder, options.port, scale, cleanup)
        try:
            CASES[name](stage)
        except Exception as error:
            traceback.print_exc()
            stage.scenes = stage.scenes or [Scene(name, 0)]
            stage.scenes[-1].failures.append(repr(error))
    for scene in stage.scenes:
        if scene.longest_ms > options.limit_ms + scene.allowance_ms:
            scene.failures.append("the bystander stalled")
    return stage.scenes


def describe(scene: Scene, scale: float) -> str:
    row = (f"{scene.name:<34}{scale:>6g}{scene.seconds:>9.1f}{scene.calls:>8}{scene.median_ms:>9.1f}"
           f"{scene.p99_ms:>9.1f}{scene.longest_ms:>9.1f}{scene.elections:>11}")
    return "\n".join([row, *(f"    {name}: {value:,.6g}" for name, value in scene.figures.items()),
                      *(f"    FAILED: {failure}" for failure in scene.failures)])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("cases", nargs="*", help="by default, all")
    parser.add_argument("--list", action="store_true", help="describe the cases")
    parser.add_argument("--scale", type=float, nargs="+", default=[1, 10], help="multiplies the sizes")
    parser.add_argument("--build", type=Path, default=HERE.parents[1] / "build")
    parser.add_argument("--port", type=int, default=7600, help="the first of those to use")
    parser.add_argument("--limit-ms", type=float, default=LIMIT_MS, help="of the bystander's longest wait")
    parser.add_argument("--json", type=Path, help="also write the results here")
    options = parser.parse_args()

    sys.path.insert(0, str(options.build.resolve() / "python"))
    for module in sorted(HERE.glob("*_cases.py")):
        importlib.import_module(module.stem)
    if options.list:
        print("\n".join(f"{name:<20}{function.__doc__}" for name, function in CASES.items()))
        return
    if unknown := set(options.cases) - set(CASES):
        parser.error(f"no such case: {', '.join(sorted(unknown))}")
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))

    print(f"{'the waits of the bystander, ms':>84}\n{HEADER}", flush=True)
    results = []
    for name in options.cases or CASES:
        for scale in options.scale:
            for scene in play(name, scale, options):
                print(describe(scene, scale), flush=True)
                results.append({"case": name, "scale": scale, **dataclasses.asdict(scene)})
    if options.json:
        options.json.write_text(json.dumps(results, indent=2) + "\n")
    sys.exit(any(result["failures"] for result in results))


if __name__ == "__main__":
    main()
