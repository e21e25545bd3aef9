"""One M process, at which the benchmark types."""

import asyncio
import contextlib
import os
import re
import time
import tty
import zlib
from pathlib import Path
from typing import AsyncIterator, Callable

from gtm_files import Environment, gtm_folder
from hospital.actions import Action
from hospital.spending import Spending
from machines import BenchError, run

PATIENCE_S = 600  # For one line.
LIBRARY = "routines.so"


def compile_routines(folder: Path, as_library: bool) -> None:
    folder.mkdir()
    sources = sorted(Path(__file__).parent.glob("routines/*.m"))
    run([gtm_folder() / "mumps", *sources], cwd=folder, env={"gtm_dist": str(gtm_folder())})
    if as_library:
        run(["ld", "-shared", "-o", LIBRARY, *folder.glob("*.o")], cwd=folder)


class Terminal:
    def __init__(self, name: str, process: asyncio.subprocess.Process, screen: asyncio.StreamReader,
                 keyboard: Callable[[bytes], object], spending: Spending | None):
        self.name = name
        self.actions: list[Action] = []
        self._process, self._screen, self._keyboard = process, screen, keyboard
        self._spending = spending
        self._is_on = True

    async def type(self, call: str, phase: str = "", token: str = "") -> Action:
        token = token or f"{self.name}-{len(self.actions) + 1}"
        if self._spending:
            self._spending.begin()
        typed, output = time.time(), b""
        self._keyboard(f"{token} {call}\n".encode())
        while True:
            try:
                line = (await asyncio.wait_for(self._screen.readline(), PATIENCE_S)).replace(b"\r", b"")
            except asyncio.TimeoutError:
                raise BenchError(f"{token} {call} got no answer") from None
            if line.startswith(b"+"):
                break
            if line.startswith(b"-") or not line:
                raise BenchError(f"{token} {call} failed: {(output + line)[-1000:].decode(errors='replace')}")
            # A process that starts in an outage says so, on its standard error.
            if self.actions or output or not line.startswith(b"%LARCH-I-WAITING, "):
                output += line
        answered = time.time()
        self.actions.append(
            Action(token, call, phase, typed, answered, f"{zlib.crc32(output)}{line.decode()[:-1]}",
                   spent=self._spending.end() if self._spending else {}))
        return self.actions[-1]

    def switch_off(self) -> None:
        if not self._is_on:
            return
        self._is_on = False
        if self._spending:
            self._spending.settle()
        self._keyboard(b"\n")

    def memory_kb(self) -> int:
        """What is its own, its share of the rest, and the copy from which it is rewound."""
        process = Path(f"/proc/{self._process.pid}")
        images = [file for file in process.glob("fd/*") if "larch-image" in str(file.readlink())]
        # The image's blocks include those of its pages that are mapped.
        mappings = re.findall(r"^(\w+-\w+ [^\n]*).*?^Pss: +(\d+).*?^Anonymous: +(\d+)",
                              (process / "smaps").read_text(), re.MULTILINE | re.DOTALL)
        return (sum(int(own if "larch-image" in name else share) for name, share, own in mappings)
                + sum(image.stat().st_blocks // 2 for image in images))


@contextlib.asynccontextmanager
async def switched_on(name: str, environment: Environment, routines: Path,
                      is_tty: bool = False, is_accounted: bool = False) -> AsyncIterator[Terminal]:
    """On pipes, as under a broker, or on a pseudo-terminal."""
    with contextlib.ExitStack() as stack:
        objects = str(routines / LIBRARY if (routines / LIBRARY).exists() else routines)
        run_log = routines / f"{name}.runs"
        ours, its = os.openpty() if is_tty else (-1, asyncio.subprocess.PIPE)
        if is_tty:
            tty.setraw(its)
        process = await asyncio.create_subprocess_exec(
            f"{environment['gtm_dist']}/mumps", "-run", "ZHTERM", stdin=its, stdout=its,
            stderr=asyncio.subprocess.STDOUT, cwd=routines,
            env={**environment, "gtmroutines": objects, "ydb_routines": objects, "TZ": "UTC",
                 "TERM": "dumb", **({"LARCH_RUN_LOG": str(run_log)} if is_accounted else {})})
        spending = Spending(process.pid, run_log) if is_accounted else None
        if is_tty:
            os.close(its)
            screen, device = asyncio.StreamReader(), open(ours, "r+b", buffering=0)
            reading, _ = await asyncio.get_running_loop().connect_read_pipe(
                lambda: asyncio.StreamReaderProtocol(screen), device)
            stack.callback(reading.close)
            terminal = Terminal(name, process, screen, device.write, spending)
        else:
            assert process.stdin and process.stdout
            stack.callback(process.stdin.close)
            terminal = Terminal(name, process, process.stdout, process.stdin.write, spending)
        try:
            yield terminal
            terminal.switch_off()
        except BaseException:
            with contextlib.suppress(ProcessLookupError):
                process.terminate()
            if process.stdin:
                process.stdin.close()
            raise
        finally:
            await process.wait()
