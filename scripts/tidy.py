"""Runs clang-tidy on the named files, but not on one that has passed before with exactly the same inputs."""

import argparse
import hashlib
import json
import os
import shlex
import subprocess
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
TIDY = ["clang-tidy", "-p", "build/tidy", "--quiet", "--extra-arg=-Wno-unknown-warning-option",
        "--extra-arg=-Wthread-safety"]
ONLY_FOR_GCC = " -fno-tree-dse"
PASSED = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache"), "larch-tidy")


@cache
def checksum(path: str) -> str:
    return hashlib.sha256(Path(path).read_bytes()).hexdigest()


def fingerprint(command: str, tool: str) -> str:
    """Of the compiler's command and every file that it reads, wherever the repository is."""
    words = ["clang", "-M", "-w", *shlex.split(command)[1:]]
    del words[words.index("-o"):words.index("-o") + 2]
    rule = subprocess.check_output(words, text=True)
    inputs = [f"{path} {checksum(path)}" for path in shlex.split(rule.replace("\\\n", " "))[1:]]
    return hashlib.sha256("\n".join([tool, command, *inputs]).replace(str(ROOT), "").encode()).hexdigest()


def commands_of_single_files() -> dict[Path, str]:
    """Not the build's batches: some checks see only the main file, and each file must compile alone."""
    subprocess.run(["cmake", "-B", "build/tidy", "-G", "Ninja", "-DLARCH_UNITY=OFF"], cwd=ROOT, check=True,
                   stdout=subprocess.DEVNULL)
    database = ROOT / "build" / "tidy" / "compile_commands.json"
    text = database.read_text().replace(ONLY_FOR_GCC, "")
    database.write_text(text)
    return {Path(entry["file"]).resolve(): entry["command"] for entry in json.loads(text)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("files", nargs="+", type=Path)
    options = parser.parse_args()
    commands = commands_of_single_files()
    tool = subprocess.check_output([*TIDY, "--version"], text=True, cwd=ROOT)
    tool += " ".join(TIDY) + checksum(str(ROOT / ".clang-tidy"))
    PASSED.mkdir(parents=True, exist_ok=True)

    def passes(file: Path) -> bool:
        command = commands.get(file.resolve())
        mark = PASSED / fingerprint(command, tool) if command else None
        if mark and mark.exists():
            return True
        done = subprocess.run([*TIDY, file.resolve()], capture_output=True, text=True, cwd=ROOT)
        if done.returncode != 0:
            print(done.stdout, done.stderr, flush=True)
        elif mark:
            mark.touch()
        return done.returncode == 0

    with ThreadPoolExecutor(options.jobs) as pool:
        raise SystemExit(0 if all(list(pool.map(passes, options.files))) else 1)


if __name__ == "__main__":
    main()
