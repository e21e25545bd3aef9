"""Runs the examples in README.md and docs/.

Each page gets a scratch folder, `larch` on PATH, and a fresh cluster in $LARCH_AGENT and $LARCH_DIR.
Its fenced blocks run in order, by their language:

    sh        a bash script, which must succeed
    console   each line after `$ ` runs, and the whole output must match; `...` matches anything
    python    a program; pycon is a doctest
    c, cpp    a whole program, which is compiled and run
    java, js  saved as Example.java or example.js, for a later block to run
    mumps     a routine, which GT.M runs
    sql       a script for a real PostgreSQL, which `psql` then reaches too. Its agent is the cluster's

A block in another language is not an example. One that can't run here has `<!-- not run: reason -->`
on the line above it, and then only the subcommands and options of its `larch` lines are checked.
"""

import contextlib
import doctest
import os
import re
import subprocess
import sys
import textwrap
from pathlib import Path

import pytest

from cluster import LARCH, ROOT, larch
from postgres import PROGRAMS, Postgres, open_to_postgres

BUILD = Path(LARCH).parent
BLOCK = re.compile(
    r"^(?P<skip> *<!-- not run: .+ -->\n+)? *```(?P<language>\S*)\n(?P<text>(?:.*\n)*?) *```$", re.M
)
LANGUAGES = {
    "sh": "sh",
    "bash": "sh",
    "shell": "sh",
    "console": "console",
    "python": "python",
    "pycon": "pycon",
    "c": "c",
    "cpp": "cpp",
    "c++": "cpp",
    "mumps": "mumps",
    "m": "mumps",
    "sql": "sql",
    "java": "java",
    "js": "js",
}


def examples(page, runnable):
    return [
        (LANGUAGES[block["language"]], textwrap.dedent(block["text"]))
        for block in BLOCK.finditer((ROOT / page).read_text())
        if block["language"] in LANGUAGES and runnable == (block["skip"] is None)
    ]


def pages_with_examples(runnable):
    pages = [
        str(path.relative_to(ROOT)) for path in sorted([*ROOT.glob("README.md"), *ROOT.glob("docs/**/*.md")])
    ]
    return [page for page in pages if examples(page, runnable)]


class Sandbox(contextlib.ExitStack):
    def __init__(self, folder, agent, environment):
        super().__init__()
        self.folder = folder
        self.agent = agent
        self.postgres = None
        self.environment = environment

    def execute(self, *argv):
        done = subprocess.run(
            argv,
            cwd=self.folder,
            env=self.environment,
            stdin=subprocess.DEVNULL,
            timeout=300,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        assert done.returncode == 0, done.stdout
        return done.stdout

    def save(self, name, text):
        (self.folder / name).write_text(text)
        return name

    def sh(self, text):
        self.execute("bash", "-e", "-o", "pipefail", "-c", text)

    def console(self, text):
        lines = text.splitlines(keepends=True)
        expected = "".join(line for line in lines if not line.startswith("$ "))
        printed = self.execute(
            "bash", "-c", "".join(line[2:] for line in lines if line.startswith("$ ")) + ":"
        )
        flags = doctest.ELLIPSIS | doctest.NORMALIZE_WHITESPACE
        assert doctest.OutputChecker().check_output(expected, printed, flags), f"{text}\nprinted:\n{printed}"

    def python(self, text):
        self.execute(sys.executable, self.save("example.py", text))

    def pycon(self, text):
        self.execute(sys.executable, "-m", "doctest", "-o", "ELLIPSIS", self.save("example.txt", text))

    def c(self, text):
        self.execute(
            "cc",
            "-Wall",
            "-Werror",
            f"-I{ROOT}/src/capi",
            self.save("example.c", text),
            f"-L{BUILD}",
            f"-Wl,-rpath,{BUILD}",
            "-llarch",
        )
        self.execute("./a.out")

    def cpp(self, text):
        self.execute(
            "c++",
            "-std=c++20",
            "-DFMT_HEADER_ONLY",
            f"-I{ROOT}/src",
            self.save("example.cpp", text),
            "-Wl,--start-group",
            *BUILD.glob("src/*/*.a"),
            "-Wl,--end-group",
            "-lxxhash",
            "-lssl",
            "-lcrypto",
        )
        self.execute("./a.out")

    def java(self, text):
        self.save("Example.java", text)
        self.environment["LD_LIBRARY_PATH"] = BUILD

    def js(self, text):
        self.save("example.js", text)
        # So only a machine's first run asks the registry.
        self.environment |= {"npm_config_prefer_offline": "true", "npm_config_audit": "false",
                             "npm_config_update_notifier": "false"}

    def sql(self, text):
        if not self.postgres:
            self.postgres = self.enter_context(Postgres())
            self.environment = {**self.postgres.environment, "PATH": f"{PROGRAMS}:{self.environment['PATH']}",
                                "LARCH_AGENT": open_to_postgres(self.agent)}
        self.postgres(text.replace("/run/larch/agent.sock", self.agent.socket))

    def mumps(self, text):
        self.save("example.m", text)
        self.sh(
            """unset gtmroutines
            eval "$(larch gtm-env example-gtm)"
            export gtm_etrap='write $zstatus,! zhalt 1'
            "$gtm_dist/mumps" -run example"""
        )


@pytest.mark.parametrize("page", pages_with_examples(runnable=True))
def test_the_examples_run(page, make_cluster, folder):
    cluster = make_cluster()
    sandbox = Sandbox(
        folder,
        cluster.agents[0],
        {
            **cluster.environment(),
            "LARCH_DIR": cluster.folder,
            "PATH": f"{BUILD}:{os.environ['PATH']}",
            "PYTHONPATH": BUILD / "python",
        },
    )
    with sandbox:
        for language, text in examples(page, runnable=True):
            print(text)  # Shown if it fails.
            getattr(sandbox, language)(text)


@pytest.mark.parametrize("page", pages_with_examples(runnable=False))
def test_commands_that_cannot_run_here_exist(page):
    scripts = "".join(
        text for language, text in examples(page, runnable=False) if language in ("sh", "console")
    )
    for line in re.findall(r"(?:^|[ /(])larch ([a-z][^|&;)\n]*)", re.sub(r"\\\n| *#.*", " ", scripts), re.M):
        words = line.split()
        subcommand = []
        usage = larch("--help").stdout
        while "SUBCOMMAND" in usage and words and not words[0].startswith("-"):
            assert re.search(rf"^  {re.escape(words[0])}\s", usage, re.M), f"no such subcommand: larch {line}"
            subcommand.append(words.pop(0))
            usage = larch(*subcommand, "--help").stdout
        for option in re.findall(r"(?<!\S)--[a-z-]+", line):
            assert re.search(rf"{option}(?![a-z-])", usage), f"no option {option}: larch {line}"
