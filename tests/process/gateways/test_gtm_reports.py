"""Random reports put the same bytes on each device as they do on a file, however their runs are rewound."""

import contextlib
import os
import pty
import socket
import subprocess
from collections.abc import Callable
from random import Random

import pytest

import test_gtm_basics
from gtm import Directory
from gtm_runs import drill, outcomes, with_file, with_runs
from m_reports import INPUT, PARTS, Report

LINKS: dict[str, Callable[[], tuple[int, ...]]] = {
    "pipe": os.pipe, "terminal": pty.openpty,
    "socket": lambda: tuple(end.detach() for end in socket.socketpair())}


def play(directory: Directory, link: str, routine: str) -> tuple[bytes, int, bytes, bytes]:
    (directory.folder / "input").write_text(INPUT)
    for name, text in {"report": routine, **PARTS}.items():
        (directory.folder / f"{name}.m").write_text(text)
    directory.tool("mumps", "report.m", *(f"{name}.m" for name in list(PARTS)[::2]))
    ours, its = LINKS[link]()
    process = subprocess.Popen([directory.environment["gtm_dist"] + "/mumps", "-run", "report"],
                               env={**directory.environment, "TERM": "dumb"}, cwd=directory.folder,
                               stdin=subprocess.DEVNULL if link == "pipe" else its, stdout=its, stderr=its)
    os.close(its)
    shown = b""
    with contextlib.suppress(OSError):  # A terminal ends with an error.
        while part := os.read(ours, 1 << 16):
            shown += part
    os.close(ours)
    return shown, process.wait(60), *((directory.folder / name).read_bytes() for name in ("log", "copied"))


@pytest.mark.parametrize("seed", test_gtm_basics.SEEDS)
@pytest.mark.parametrize("link", LINKS)
def test_a_random_report_prints_and_stores_what_it_does_on_a_file(
        make_directory: Callable[..., Directory], link: str, seed: int) -> None:
    routine = Report(Random(f"{link} {seed}")).routine(steps=120)
    expected = play(with_file(make_directory), link, routine)
    assert b"end" in expected[0][-10:] and len(expected[0]) > 5000
    gtm = with_runs(make_directory, **drill(seed))
    assert play(gtm, link, routine) == expected
    assert outcomes(gtm)["drilled"] > 100
