"""Between subtrees and nested dicts."""

from collections.abc import Iterable, Iterator, Mapping
from typing import Any

from ._hooks import encode
from ._types import SET, Ref, Subscript, Tree, Update

_BATCH_NODES = 512
_BATCH_BYTES = 256 << 10  # With 512 of the longest keys and one longest value, still an atomic group.


def flatten(ref: Ref, tree: Any) -> Iterator[Update]:
    """The sets that store a value or a Tree at `ref`."""
    if not isinstance(tree, Mapping):
        yield SET, ref, encode(tree)
        return
    for subscript, branch in tree.items():
        yield from flatten(ref if subscript is None else (*ref, subscript), branch)


def batches(ref: Ref, tree: Tree) -> Iterator[tuple[Update, ...]]:
    batch: list[Update] = []
    size = 0
    for update in flatten(ref, tree):
        batch.append(update)
        size += len(update[2])
        if len(batch) == _BATCH_NODES or size >= _BATCH_BYTES:
            yield tuple(batch)
            batch, size = [], 0
    if batch:
        yield tuple(batch)


def nest(depth: int, nodes: Iterable[tuple[tuple[Subscript, ...], bytes]]) -> dict[Any, Any]:
    """The Tree of nodes that come in collation order, under a reference of this many parts."""
    tree: dict[Any, Any] = {}
    for ref, value in nodes:
        level = tree
        for subscript in ref[depth:-1]:
            branch = level.setdefault(subscript, {})
            if isinstance(branch, bytes):
                branch = level[subscript] = {None: branch}
            level = branch
        level[ref[-1] if len(ref) > depth else None] = value
    return tree
