"""Who types what, and when. Each workload can run once on a database."""

import asyncio
import contextlib
import math
import os
import random
import signal
import time
from dataclasses import dataclass
from pathlib import Path
from typing import AsyncIterator, Awaitable, Callable, Iterable, Sequence

from gtm_files import Environment
from hospital.actions import Log
from hospital.data import ITEMS
from hospital.terminal import Terminal, switched_on

# In the order of the VistA actions that they model.
THIRTY = (
    "signon register lookup address phone vital visit note amend notesign order ordersign lab labsign "
    "consult consultsign allergy book cancel reindex add delete insert task mail alert message send prefer "
    "signoff").split()

# What a user does with one patient, and how often.
VISITS = {
    "lookup": 40, "lookup vital": 12, "lookup visit note amend notesign": 8, "lookup open lab labsign": 7,
    "lookup open order ordersign": 6, "lookup open consult consultsign": 2, "lookup book": 5,
    "lookup book cancel": 2, "lookup allergy": 2, "lookup phone": 2, "lookup address": 1, "register": 1,
    "lookup alert": 3, "lookup add delete": 1, "mail": 3, "message": 2, "send": 2, "prefer": 1,
}
SAVES = ["vital", "visit", "phone"]  # One header; three and a task; the audit file and a counter.
DEVICES = ["pipe", "terminal"]
STEP_S = 1  # The mean pause within a visit.
CLINICS = 40
WORKERS = 16
CONTENDERS = 32
NODES_A_RECORD = 10  # In an import.
SCREENS = 25  # For each user.
MEETING_S = 1  # In which every part hears that the last has arrived.
MOST_REPEATS = 3000  # In one part, so that the replay of a quick database stays short.


@dataclass(frozen=True)
class Options:
    seconds: float = 20  # For which a steady load is measured.
    terminals: int = 150
    sharing: int = 20  # Terminals of the mix on each machine.
    freeze: float = 0  # For which the mix's last machine loses its agent, in each four times that.
    rate: float = 50  # Actions a second.
    crowd: int = 256  # Who all save flat out, far beyond what the files can take.
    shift: int = 120  # Who sign on together.
    users: int = 4  # Who take turns at the thirty.
    rounds: int = 2
    transactions: bool = False
    part: int = 0
    parts: int = 1
    breakdown: bool = False


class User:
    def __init__(self, terminal: Terminal, number: int, run: "Run"):
        self.terminal = terminal
        self.number = number
        self.chance = random.Random(f"{run.log.size.seed} {terminal.name}")
        self._run = run

    def skewed(self, count: int) -> int:
        """From 1. A thousandth of the choices get a tenth of the traffic, and they don't lie together."""
        return int(count * self.chance.random()**3) * 7919 % count + 1

    async def do(self, entry: str, phase: str = "", patient: int | None = None) -> str:
        patients = self._run.log.size.patients
        arguments = ""
        if entry == "signon":
            arguments = f"({self.number % patients + 1},{int(self._run.options.transactions)})"
        elif entry == "arrive":
            arguments = f"({self.number % patients + 1})"
        elif entry == "lookup":
            arguments = f"({self.skewed(patients) if patient is None else patient})"
        elif entry in ("mail", "alert", "consultsign"):
            arguments = f"({self.skewed(patients)})"
        elif entry == "book":
            arguments = f"({self.skewed(CLINICS)})"
        elif entry in "register vital visit note order lab consult allergy add insert".split():
            arguments = f"({self.skewed(ITEMS)})"
        return (await self.terminal.type(f"{entry}^ZHACT{arguments}", phase)).screen


class Window:
    """The time for which a steady load is measured. It closes early once it has `most` actions."""
    def __init__(self, phase: str, options: Options, warm_up_s: float, most: float = math.inf):
        self.start = time.time()
        self._from = self.start + min(warm_up_s, options.seconds / 4)
        self._end = self._from + options.seconds
        self._phase, self._most, self._count = phase, most, 0

    def phase_of_next(self) -> str:
        now = time.time()
        if not self._from <= now < self._end:
            return ""
        self._count += 1
        if self._count >= self._most:
            self._end = now
        return self._phase

    def rate(self) -> float:
        return self._count / (self._end - self._from)

    async def reaches(self, due: float) -> bool:
        await asyncio.sleep(min(due, self._end) - time.time())
        return max(due, time.time()) < self._end


@dataclass(frozen=True)
class Run:
    options: Options
    environments: list[Environment]  # Terminals are dealt out to these in turn.
    routines: Path
    log: Log
    agents: Sequence[int] = ()  # The process of each environment's, if it is known.

    @contextlib.asynccontextmanager
    async def users(self, name: str, count: int, parts: int = 1,
                    sharing: int = 1, is_tty: bool = False) -> AsyncIterator[list[User]]:
        """This part's share of them, with `sharing` to a machine."""
        async with contextlib.AsyncExitStack() as stack:
            users = []
            for place, number in enumerate(range(self.options.part % parts, count, parts)):
                environment = self.environments[place // sharing % len(self.environments)]
                terminal = await stack.enter_async_context(
                    switched_on(f"{name}{number}", environment, self.routines, is_tty,
                                self.options.breakdown))
                users.append(User(terminal, number, self))
            yield users
            for user in users:
                user.terminal.switch_off()  # One after another, a thousand take minutes.
            for action in (action for user in users for action in user.terminal.actions):
                action.part = self.options.part
                self.log.actions.append(action)

    async def meet(self, step: str) -> None:
        """Returns in all parts at once."""
        if self.options.parts > 1:
            async with switched_on("meeting", self.environments[0], self.routines) as terminal:
                await terminal.type("ready^ZHTERM")
                met = await terminal.type(f'meet^ZHMEET("{step}",{self.options.parts},{time.time():.3f})')
                await asyncio.sleep(float(met.screen.split()[-1]) + MEETING_S - time.time())

    @contextlib.asynccontextmanager
    async def signed_on(self, name: str, count: int, sharing: int = 1) -> AsyncIterator[list[User]]:
        async with self.users(name, count, self.options.parts, sharing) as users:
            await together(user.terminal.type("ready^ZHTERM") for user in users)
            await self.meet(f"{name}-on")
            await together(user.do("signon", f"{name}-on") for user in users)
            yield users
            await self.meet(f"{name}-off")
            await together(user.do("signoff", f"{name}-off") for user in users)

    @contextlib.asynccontextmanager
    async def task_queue(self, queue: str, phase: str = "") -> AsyncIterator["asyncio.Future[None]"]:
        """Runs the manager and the workers. The future is done if they have ended by themselves."""
        async with self.users(queue.lower(), WORKERS + 2) as (manager, operator, *workers):
            running = asyncio.ensure_future(together([
                manager.terminal.type(f'manage^ZHTASK("{queue}")'),
                *(worker.terminal.type(f'work^ZHTASK("{queue}")', phase) for worker in workers)
            ]))
            try:
                yield running
                await operator.terminal.type(f'stop^ZHTASK("{queue}")')
                await running
            finally:
                running.cancel()


async def together(steps: Iterable[Awaitable[object]]) -> None:
    tasks = [asyncio.ensure_future(step) for step in steps]
    try:
        await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()


async def thirty(run: Run) -> None:
    """Users take turns, so that nobody queues, but every header has changed since its reader last saw it."""
    async def warm_up(user: User) -> None:
        for entry in THIRTY:
            await user.do(entry, patient=0)

    async with run.users("thirty", run.options.users) as users:
        await together(map(warm_up, users))
        for entry in THIRTY * run.options.rounds:
            for user in users:
                await user.do(entry, "thirty", patient=0)


async def keep_freezing(agent: int, seconds: float) -> None:
    while True:
        await asyncio.sleep(3 * seconds)
        os.kill(agent, signal.SIGSTOP)
        try:
            await asyncio.sleep(seconds)
        finally:
            os.kill(agent, signal.SIGCONT)


async def mix(run: Run) -> None:
    """A working day. Some terminals are much busier than others."""
    chance = random.Random(run.log.size.seed)
    weights = [chance.lognormvariate(0, 0.7) for _ in range(run.options.terminals)]
    steps = sum(len(visit.split()) * share for visit, share in VISITS.items()) / sum(VISITS.values())

    def machine_of(number: int) -> int:
        return number // run.options.sharing % len(run.environments)

    frozen = machine_of(run.options.terminals - 1) if run.options.freeze and run.agents else None

    async def work(user: User, window: Window) -> None:
        due, rate = window.start, run.options.rate / steps * weights[user.number] / sum(weights)
        while await window.reaches(due := due + user.chance.expovariate(rate)):
            for step, entry in enumerate(user.chance.choices(list(VISITS), list(VISITS.values()))[0].split()):
                await window.reaches(time.time() + bool(step) * user.chance.expovariate(1 / STEP_S))
                phase = "" if machine_of(user.number) == frozen else window.phase_of_next()
                if "|refused" in await user.do(entry, phase):
                    break

    async with contextlib.AsyncExitStack() as stack:
        if run.options.part == 0:
            await stack.enter_async_context(run.task_queue("LIVE"))
        users = await stack.enter_async_context(
            run.signed_on("mix", run.options.terminals, run.options.sharing))
        await run.meet("mix-warm")
        for _ in range(3):
            await together(user.do("lookup", "mix-warm") for user in users)
        await run.meet("mix")
        window = Window("mix", run.options, warm_up_s=5 * STEP_S)
        with contextlib.ExitStack() as faults:
            if frozen is not None:
                faults.callback(
                    asyncio.create_task(keep_freezing(run.agents[frozen], run.options.freeze)).cancel)
            await together(work(user, window) for user in users)
        run.log.rates["mix"] = window.rate()
        run.log.memory_kb += (user.terminal.memory_kb() for user in users)


async def repeat(run: Run, users: list[User], entry: str, phase: str, rate: float | None = None) -> float:
    """At random times, or flat out. Returns the rate that they reached."""
    await run.meet(phase)
    window = Window(phase, run.options, warm_up_s=1, most=MOST_REPEATS)

    async def work(user: User) -> None:
        due = window.start
        while await window.reaches(due := due + (user.chance.expovariate(rate / len(users)) if rate else 0)):
            await user.do(entry, window.phase_of_next())

    await together(map(work, users))
    run.log.rates[phase] = window.rate()
    return window.rate()


@contextlib.asynccontextmanager
async def contenders(run: Run, name: str, count: int = CONTENDERS) -> AsyncIterator[list[User]]:
    """Each has a patient of its own, so they meet only at what all must write."""
    async with run.signed_on(name, max(count, run.options.parts)) as users:
        await together(user.do("lookup", patient=user.number % run.log.size.patients + 1) for user in users)
        yield users


async def saves(run: Run) -> None:
    async with contenders(run, "saves") as users:
        for entry in SAVES:
            capacity = await repeat(run, users, entry, f"{entry}-full")
            await repeat(run, users, entry, f"{entry}-half", max(capacity, 1 / run.options.seconds) / 2)


async def adds(run: Run) -> None:
    async with contenders(run, "adds") as users:
        await repeat(run, users, "insert", "adds")


async def crowd(run: Run) -> None:
    async with contenders(run, "crowd", run.options.crowd) as users:
        await repeat(run, users, "vital", "crowd")


async def tasks(run: Run) -> None:
    async with run.task_queue("BACKLOG", "tasks") as running:
        await asyncio.wait([running], timeout=run.options.seconds)


async def batch(run: Run) -> None:
    async with run.signed_on("batch", 1) as (user, ):
        await user.terminal.type(f"rebuild^ZHBATCH({run.log.size.records})", "batch")


async def loop(run: Run) -> None:
    async with run.signed_on("loop", 1) as (user, ):
        await user.terminal.type(f"balance^ZHBATCH({run.log.size.records})", "loop")


async def report(run: Run) -> None:
    async with run.signed_on("report", 1) as (user, ):
        await user.terminal.type(f"report^ZHBATCH({run.log.size.records})", "report")


async def stamps(run: Run) -> None:
    async with run.signed_on("stamps", 1) as (user, ):
        await user.terminal.type(f"stamp^ZHBATCH({run.log.size.records})", "stamps")
        await user.terminal.type("stamped^ZHBATCH")


async def imports(run: Run) -> None:
    chance = random.Random(run.log.size.seed)
    (run.routines / "import.go").write_text("".join(
        f"^ZHIMPORT({record},{node})\n{chance.randbytes(chance.randint(5, 40)).hex()}\n"
        for record in range(run.log.size.records) for node in range(NODES_A_RECORD)))
    async with run.signed_on("imports", 1) as (user, ):
        await user.terminal.type("import^ZHBATCH", "imports")
        await user.terminal.type("imported^ZHBATCH")


async def screens(run: Run) -> None:
    """Users take turns, as at the thirty."""
    for device in DEVICES:
        async with run.users(device, run.options.users, is_tty=device == "terminal") as users:
            for user in users:
                await user.terminal.type("ready^ZHTERM")
                await user.do("signon")
            for _ in range(min(SCREENS, run.log.size.records)):
                for user in users:
                    await user.do("lookup")
                    await user.do("screen", device)
            await together(user.do("signoff") for user in users)


async def sign_on(run: Run, entry: str, phase: str, within_s: float) -> None:
    """The processes have started, but none has used the database."""
    async def arrive(user: User) -> None:
        await asyncio.sleep(within_s * user.chance.random())
        await user.do(entry, phase)

    async with run.users(phase, run.options.shift) as users:
        await together(user.terminal.type("ready^ZHTERM") for user in users)
        await together(map(arrive, users))
        await together(user.do("signoff") for user in users)


async def shift(run: Run) -> None:
    await sign_on(run, "signon", "shift", within_s=0)


async def arrivals(run: Run) -> None:
    await sign_on(run, "arrive", "arrivals", within_s=1)


WORKLOADS: dict[str, Callable[[Run], Awaitable[None]]] = {
    workload.__name__: workload
    for workload in (thirty, mix, saves, adds, crowd, tasks, batch, loop, report, stamps, imports, screens,
                     shift, arrivals)
}
IN_PARTS = ["mix", "adds"]
