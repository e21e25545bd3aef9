"""Replays the clerks' records on a plain tree, and holds copies of the database against that."""

import bisect
import collections
import itertools
import json
import math
import re
import zlib
from dataclasses import dataclass, field

UNANSWERED = object()


class Tree:
    """Keys are tuples of numbers, and values are numbers."""

    def __init__(self, nodes=()):
        self.nodes = dict(nodes)
        self._keys = sorted(self.nodes)

    def _span(self, path):
        return slice(bisect.bisect_left(self._keys, path), bisect.bisect_left(self._keys, (*path, math.inf)))

    def _store(self, nodes):
        added = [key for key in nodes if key not in self.nodes]
        self.nodes.update(nodes)
        if added:
            self._keys = sorted(self._keys + added)

    def get(self, path):
        return self.nodes.get(path)

    def data(self, path):
        return (path in self.nodes) + 10 * any(key != path for key in self._keys[self._span(path)][:2])

    def _neighbour(self, path, back):
        at = bisect.bisect_left(self._keys, path) - 1 if back else bisect.bisect_right(self._keys, path)
        return self._keys[at] if 0 <= at < len(self._keys) else ()

    def order(self, path, back):
        key = self._neighbour(path if back else (*path, math.inf), back)
        return key[len(path) - 1] if len(key) >= len(path) and key[:len(path) - 1] == path[:-1] else None

    def query(self, path, back):
        return list(self._neighbour(path, back))

    def walk(self, path, back, limit):
        keys = self._keys[self._span(path)][::-1 if back else 1][:limit]
        return zlib.crc32(repr([(key, self.nodes[key]) for key in keys]).encode())

    def set(self, path, value):
        self._store({path: value})

    def add(self, path, amount):
        self.set(path, self.nodes.get(path, 0) + amount)
        return self.nodes[path]

    def fill(self, path, value, count):
        self._store({(*path, number): value for number in range(1, count + 1)})

    def merge(self, path, source):
        keys = self._keys[self._span(tuple(source))]
        self._store({path + key[len(source):]: self.nodes[key] for key in keys})

    def kill(self, path):
        span = self._span(path)
        for key in self._keys[span]:
            del self.nodes[key]
        del self._keys[span]

    def zkill(self, path):
        if self.nodes.pop(path, None) is not None:
            self._keys.remove(path)

    def fail(self, _path):
        return "refused"


@dataclass
class Call:
    verb: str
    words: list
    answer: object = UNANSWERED

    def agrees_with(self, tree):
        answer = getattr(tree, self.verb)(tuple(self.words[0]), *self.words[1:])
        return self.answer in (answer, UNANSWERED) or (self.verb == "add" and self.answer is None)

    def dooms(self):
        return self.verb == "fail" and self.answer is None


@dataclass
class Step:
    id: int
    kind: str
    began: float
    calls: list = field(default_factory=list)
    place: int = 0
    placed: float = math.inf
    ended: float = math.inf
    outcome: str = "unknown"
    fence: int = 0
    warned: bool = False
    unlocked: bool = False

    def __str__(self):
        return f"{self.kind} {self.id} (place {self.place}, {self.outcome})"

    def least_calls(self):
        """How many must have taken effect, given that the step has its place."""
        if self.outcome == "ok" or self.kind == "block":
            return len(self.calls)
        return max((count for count, call in enumerate(self.calls, 1) if call.answer is not UNANSWERED
                    and (self.kind == "merge" or call.verb == "add")), default=0)

    def prefixes(self, tree):
        """Changes the tree, and yields the count of calls so far wherever others could see it."""
        for count, call in enumerate(self.calls):
            if self.kind != "block":
                yield count
            if not call.agrees_with(tree):
                return
        yield len(self.calls)


@dataclass
class Copy:
    """The database at one instant. It must have each step that ended before `floor`."""

    name: str
    floor: float
    ceiling: float = math.inf
    places: dict = field(default_factory=lambda: collections.defaultdict(int))
    trees: dict = field(default_factory=lambda: collections.defaultdict(dict))
    calls_found: dict = field(default_factory=dict)  # By book, of its last step.

    def load(self, zwr):
        for subscripts, value in re.findall(r'^\^Ledger\((.*)\)="(\d+)"$', zwr, re.MULTILINE):
            book, *path = map(int, subscripts.split(","))
            if path:
                self.trees[book][tuple(path)] = int(value)
            else:
                self.places[book] = int(value)
        return self


def read_books(records):
    books = collections.defaultdict(list)
    for record in records:
        steps = {}
        for time, number, event, *words in map(json.loads, record.read_text().split("\n")[:-1]):
            if event == "begin":
                steps[number] = Step(number, words[0], time)
                books[words[1]].append(steps[number])
            step = steps[number]
            if event == "call":
                step.calls.append(Call(words[0], words[1:]))
            elif event == "answer":
                step.calls[-1].answer = words[0]
            elif event == "place":
                step.place, step.placed = words[0], time
            elif event == "grant":
                step.fence, step.warned = words
            elif event == "unlock":
                step.unlocked = True
            elif event == "end":
                step.outcome, step.ended = words[0], time
    return books


def check_places(steps):
    placed = sorted((step for step in steps if step.place), key=lambda step: step.place)
    latest = None
    for earlier, later in itertools.pairwise(placed):
        latest = earlier if not latest or earlier.began > latest.began else latest
        if earlier.place == later.place:
            yield f"places-are-unique: {earlier} and {later}"
        elif later.placed < latest.began:
            yield f"places-follow-time: {later} was answered before {latest} began"
        elif later.fence and later.fence <= earlier.fence:
            yield f"fences-rise: {earlier} and {later}"


def check_warnings(steps):
    """A waiter that was lost before it heard of its grant explains one warning."""
    unheard = sum(step.kind == "turn" and not step.fence for step in steps)
    holders = sorted((step for step in steps if step.fence), key=lambda step: step.fence)
    for earlier, later in itertools.pairwise(holders):
        if not later.warned and (not earlier.unlocked or any(call.dooms() for call in earlier.calls)):
            yield f"next-holder-is-warned: {later} follows {earlier}"
        if later.warned and earlier.outcome == "ok" and (unheard := unheard - 1) < 0:
            yield f"next-holder-is-warned: {later} had no cause, after {earlier}"


def check_replay(book, steps, copies):
    """The last copy is the database at the end. A place that nobody heard of goes to a step that was lost."""
    by_place = {step.place: step for step in steps if step.place}
    lost = sorted((step for step in steps if not step.place and step.outcome == "unknown"),
                  key=lambda step: step.began)
    histories = [(Tree(), frozenset())]
    for place in range(1, copies[-1].places[book] + 1):
        here = [copy for copy in copies if copy.places[book] == place]
        known, following = by_place.get(place), []
        for before, used in histories:
            for step in [known] if known else [each for each in lost if each.id not in used]:
                tree, least = before if known else Tree(before.nodes), step.least_calls()
                for count in step.prefixes(tree):
                    for copy in here:
                        if copy.trees[book] == tree.nodes and (copy is not copies[-1] or count >= least):
                            copy.calls_found[book] = max(count, copy.calls_found.get(book, 0))
                    if count >= least and all(tree.nodes != other.nodes for other, _ in following):
                        kept = tree if count == len(step.calls) else Tree(tree.nodes)
                        following.append((kept, used if known else used | {step.id}))
        histories = following
        if not histories:
            yield f"steps-replay: no history of book {book} explains {known or f'the place {place}'}"
            return
    for copy in copies:
        if (copy.places[book] or copy.trees[book]) and book not in copy.calls_found:
            yield f"copies-are-states: book {book} was never as {copy.name} has it"


def check_instant(books, copy):
    inside = [step for book, steps in books.items() for step in steps if 0 < step.place <= copy.places[book]]
    floor = max([copy.floor, *(step.began for step in inside)])
    for book, steps in books.items():
        for step in steps:
            is_whole = step.place < copy.places[book] or copy.calls_found.get(book) == len(step.calls)
            if (step.place > copy.places[book] and step.placed < floor) or (
                    step.outcome == "ok" and step.ended < floor and not is_whole):
                yield f"copies-are-instants: {copy.name} lacks {step}, by {floor - step.placed:.3f} s"
    for step in inside:
        if step.began > copy.ceiling:
            yield f"copies-are-instants: {copy.name} has {step}, {step.began - copy.ceiling:.3f} s later"


def check(books, copies):
    """Yields each broken promise."""
    for book in {*books, *(book for copy in copies for book in [*copy.places, *copy.trees])}:
        steps = books.get(book, [])
        yield from itertools.chain(check_places(steps), check_warnings(steps),
                                   check_replay(book, steps, copies))
    for copy in copies:
        yield from check_instant(books, copy)


def count(books):
    counts = collections.Counter()
    for step in itertools.chain(*books.values()):
        counts[f"{step.kind}s_{step.outcome}"] += 1
        counts["warnings"] += step.warned
        counts["failed_writes"] += any(call.dooms() for call in step.calls)
    return counts
