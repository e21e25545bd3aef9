"""Decides whether a record of transactions and plain calls is strictly serializable.

No step reaches out of its cell, so each cell is searched alone, for an order of its steps that agrees with
real time and gives every answer on a plain tree. Nothing in the workload serves to reveal that order, since a
shared counter would put the transactions in line by itself.
"""

import collections
import dataclasses
import json
import math

MOST_POSITIONS = 2_000_000
READS = {"get", "data", "order", "walk", "probe"}
GUARD = ["Guard"]  # Each step leaves it empty.
BULK = ("bulk",)  # Stands for all the nodes that a `fill` sets.


@dataclasses.dataclass(eq=False)
class Step:
    """A transaction, or one plain call. A call is a verb, a path and any more words."""

    kind: str
    calls: list
    began: float
    ended: float = math.inf  # Then it may have applied at any time since, or never.
    answers: list = None
    tries: int = 1
    is_refused: bool = False


def below(tree, path):
    return sorted(key for key in tree if key[:len(path)] == path)


def answer(tree, verb, path, word=None):
    match verb:
        case "get":
            return tree.get(path)
        case "data":
            return (path in tree) + 10 * any(key != path for key in below(tree, path))
        case "order":
            siblings = [key[len(path) - 1] for key in below(tree, path[:-1]) if len(key) >= len(path)]
            return next((each for each in siblings[::word] if (each - path[-1]) * word > 0), None)
        case "walk":
            return [[*key[1:], tree[key]] for key in below(tree, path)]
        case "probe":
            return tree.get(BULK)
        case "fill":
            tree[BULK] = word
        case "set":
            tree[path] = word
        case "increment" | "add":
            tree[path] = tree.get(path, 0) + word
            return tree[path] if verb == "increment" else None
        case "zkill":
            tree.pop(path, None)
        case "kill":
            for key in below(tree, path):
                del tree[key]
        case "merge":
            tree.update({path + key[len(word):]: tree[key] for key in below(tree, tuple(word))})
        case _:
            raise ValueError(verb)


def after(step, nodes):
    """None if the step would have had other answers."""
    tree = dict(nodes)
    answers = [answer(tree, verb, tuple(path), *words) for verb, path, *words in step.calls]
    return frozenset(tree.items()) if step.answers in (None, answers) else None


def moves(ready, nodes):
    """The steps that can come next, likeliest last, each with what it leaves."""
    found = []
    for step in sorted(ready, key=lambda step: -step.ended):
        if (left := after(step, nodes)) is not None:
            if not all(verb in READS or path == GUARD for verb, path, *_ in step.calls):
                found.append((step, left))
            elif step.ended < math.inf:
                return [(step, left)]  # It changes nothing, so no order gains by putting it off.
    return found


def search(steps):
    """Returns a complaint, or None."""
    steps = sorted((step for step in steps if not step.is_refused), key=lambda step: step.began)
    optional = frozenset(step for step in steps if step.ended == math.inf)
    stack, positions, furthest = [(0, frozenset(), frozenset())], 0, (-1,)
    seen = collections.defaultdict(list)
    while stack:
        if positions > MOST_POSITIONS:
            return "undecided"
        begun, ready, nodes = stack.pop()
        horizon = min((step.ended for step in ready), default=math.inf)
        while begun < len(steps) and steps[begun].began <= horizon:
            ready, horizon, begun = ready | {steps[begun]}, min(horizon, steps[begun].ended), begun + 1
        if horizon == math.inf:
            return None
        furthest = max(furthest, (horizon, -len(ready), ready, nodes), key=lambda place: place[:2])
        for step, left in moves(ready, nodes):
            rest = ready - {step}
            alike = seen[begun, rest - optional, left]
            if not any(rest <= other for other in alike):  # To have more optional steps left never hurts.
                alike.append(rest)
                stack.append((begun, rest, left))
                positions += 1
    *_, ready, nodes = furthest
    return f"strictly-serializable: no order gets past {sorted(nodes)}, with these open:" + "".join(
        f"\n  {step}" for step in sorted(ready, key=lambda step: step.ended))


def starved(step):
    """Only with no fault. A claim lasts 1.5 s, and covers the nodes that earlier tries have read."""
    return step.tries > 4 and step.ended - step.began < 1.5 and all(
        verb in {"get", "set", "increment", "add"} for verb, *_ in step.calls)


def read_cells(paths):
    cells = collections.defaultdict(list)
    for path in paths:
        last = {}  # By session.
        for line in path.read_text().split("\n")[:-1]:
            moment, session, event, *words = json.loads(line)
            if event == "begin":
                cell, kind, calls = words
                last[session] = Step(kind, calls, moment)
                cells[cell].append(last[session])
            elif event == "ok":
                last[session].ended, (last[session].answers, last[session].tries) = moment, words
            else:
                last[session].is_refused = True
    return cells


def check(cells, is_calm=False):
    for cell, steps in sorted(cells.items()):
        if complaint := search(steps):
            yield f"{complaint}\n  in cell {cell}"
        yield from (f"fourth-try-succeeds: {step}" for step in steps if is_calm and starved(step))


def count(cells):
    counts = collections.Counter()
    for step in (step for steps in cells.values() for step in steps):
        outcome = "refused" if step.is_refused else "unknown" if step.answers is None else "ok"
        counts.update({f"{step.kind}_{outcome}": 1, f"{step.kind}_retries": step.tries - 1,
                       "in_parts": outcome == "ok" and any(verb == "fill" for verb, *_ in step.calls)})
    return +counts
