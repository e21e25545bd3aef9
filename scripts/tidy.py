"""Runs clang-tidy on the named files, but not on those that have passed before with exactly the same inputs.

Most of its time goes on headers, so files that the build compiles together are checked together. If they
fail, each is checked alone, and that decides.
"""

import argparse
import hashlib
import json
import os
import re
import shlex
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import cache
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
BUILD = ROOT / "build"
PASSED = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache"), "larch-tidy")
ONLY_FOR_GCC = ("-fno-tree-dse", "--param=")
ONLY_FOR_CLANG = ["-Wno-unknown-warning-option", "-Wthread-safety"]
USING_DECLARATION = re.compile(r"\busing (?!namespace )[^=;]*::[^=;]*;")


@dataclass
class Batch:
    files: list[Path]
    flags: list[str]


def batches(wanted: set[Path]) -> list[Batch]:
    """The build's, less the files that aren't wanted. A file that the build doesn't know is an error."""
    found = []
    for entry in json.loads((BUILD / "compile_commands.json").read_text()):
        source, words = Path(entry["file"]), shlex.split(entry["command"])
        files = [source]
        if source.is_relative_to(BUILD / "unity"):
            files = [ROOT / name for name in re.findall(r'"(.*)"', source.read_text())]
        if files := [file for file in files if file in wanted]:
            wanted = wanted.difference(files)
            flags = [word for word in words[1:words.index("-o")] if not word.startswith(ONLY_FOR_GCC)]
            found.append(Batch(files, [*flags, *ONLY_FOR_CLANG, f"-iquote{files[0].parent}"]))
    if wanted:
        raise SystemExit(f"The build doesn't compile {', '.join(map(str, wanted))}")
    return found


@cache
def checksum(path: str) -> str:
    return hashlib.sha256(Path(path).read_bytes()).hexdigest()


@cache
def tool() -> str:
    version = subprocess.check_output(["clang-tidy", "--version"], text=True)
    return version + checksum(str(ROOT / ".clang-tidy")) + checksum(__file__)


def fingerprint(source: Path, flags: list[str], options: tuple[str, ...]) -> str:
    """Of the compiler's flags and every file that it reads, wherever the repository is."""
    rule = subprocess.run(["clang", "-M", "-w", *flags, source], text=True, stdout=subprocess.PIPE).stdout
    headers = shlex.split(rule.replace("\\\n", " "))[2:]
    inputs = [tool(), *options, *flags, source.read_text(), *(f"{path} {checksum(path)}" for path in headers)]
    return hashlib.sha256("\n".join(inputs).replace(str(ROOT), "").encode()).hexdigest()


def findings(source: Path, flags: list[str], *options: str) -> str:
    mark = PASSED / fingerprint(source, flags, options)
    if mark.exists():
        return ""
    done = subprocess.run(["clang-tidy", "--quiet", *options, source, "--", *flags], capture_output=True,
                          text=True)
    if done.returncode != 0:
        return f"{source}:\n{done.stdout}{done.stderr}"
    mark.touch()
    return ""


def pass_together(batch: Batch) -> bool:
    # Their text is joined, since some checks skip included files. The order is the opposite of the build's,
    # so that a file can't lean on its neighbour's private names in both.
    with tempfile.NamedTemporaryFile("w", dir=BUILD, suffix=".cpp") as joined:
        joined.write("".join(file.read_text() for file in reversed(batch.files)))
        joined.flush()
        return not findings(Path(joined.name), batch.flags)


def passes(batch: Batch) -> bool:
    if len(batch.files) > 1 and pass_together(batch):
        # A neighbour's use of the name would hide an unused one.
        found = [findings(file, batch.flags, "--checks=-*,misc-unused-using-decls")
                 for file in batch.files if USING_DECLARATION.search(file.read_text())]
    else:
        found = [findings(file, batch.flags) for file in batch.files]
    print("".join(found), end="", flush=True)
    return not any(found)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("files", nargs="+", type=Path)
    options = parser.parse_args()
    subprocess.run(["ninja", "-C", BUILD, "build.ninja"], check=True, stdout=subprocess.DEVNULL)
    PASSED.mkdir(parents=True, exist_ok=True)
    work = batches({file.resolve() for file in options.files})
    work.sort(key=lambda batch: -sum(file.stat().st_size for file in batch.files))
    with ThreadPoolExecutor(options.jobs) as pool:
        raise SystemExit(0 if all(list(pool.map(passes, work))) else 1)


if __name__ == "__main__":
    main()
