"""Handles on the nodes of a blocking session."""

from collections.abc import Iterator, Mapping
from itertools import chain
from typing import Any

from ._base import BaseNode, as_text
from ._calls import Calls
from ._grant import Grant, hands_over
from ._trees import batches, flatten, nest
from ._types import KILL, Number, Ref, Subscript, Tree, Value


class Node(BaseNode[Calls]):
    """A place in the tree, whether or not anything is stored there. It holds no data itself."""

    __slots__ = ()

    @property
    def value(self) -> bytes | None:
        return self._session.get(self._ref)

    @value.setter
    def value(self, value: Value) -> None:
        self._session.set(self._ref, value)

    @value.deleter
    def value(self) -> None:
        self._session.zkill(self._ref)

    @property
    def text(self) -> str | None:
        """The value as UTF-8. Other bytes become surrogates, which are stored back as they were."""
        return as_text(self.value)

    @text.setter
    def text(self, text: str) -> None:
        self._session.set(self._ref, text)

    @property
    def has_value(self) -> bool:
        return self._session.data(self._ref) % 10 == 1

    @property
    def has_children(self) -> bool:
        return self._session.data(self._ref) >= 10

    def increment(self, by: Value = 1) -> Number:
        return self._session.increment(self._ref, by)

    def add(self, by: Value = 1) -> None:
        self._session.add(self._ref, by)

    def kill(self) -> None:
        self._session.kill(self._ref)

    def merge(self, source: "Node") -> None:
        self._session._check_source(source._session)
        self._session.merge(self._ref, source._ref)

    @hands_over
    def lock(self, timeout: float | None = None, *, shared: bool = False) -> Grant:
        """Lock the subtree. `with` unlocks it again. Raises LockTimeout if `timeout` seconds pass first."""
        return self._session.lock(self._ref, timeout, shared=shared)

    def try_lock(self, timeout: float | None = 0, *, shared: bool = False) -> bool:
        """Whether the subtree was locked in time. If so, call `unlock` later."""
        return self._session.try_lock(self._ref, timeout, shared=shared)

    def unlock(self, *, shared: bool = False) -> None:
        self._session.unlock(self._ref, shared=shared)

    def children(self, reverse: bool = False) -> Iterator["Node"]:
        nodes = self._session.walk(self._ref, children=True, reverse=reverse, values=False)
        return map(lambda node: Node(self._session, node[0]), nodes)

    def items(self, reverse: bool = False) -> Iterator[tuple[Subscript, bytes | None]]:
        """(subscript, value) for each child."""
        nodes = self._session.walk(self._ref, children=True, reverse=reverse)
        return map(lambda node: (node[0][-1], node[1]), nodes)

    def walk(self, reverse: bool = False) -> Iterator[tuple[tuple[Subscript, ...], bytes]]:
        """(reference, value) for each node with a value in the subtree."""
        return self._session.walk(self._ref, reverse=reverse)

    def to_dict(self) -> dict[Any, Any]:
        """The subtree at one instant. The key None holds the value of a node that is itself a dict."""
        return nest(len(self._ref), self.walk())

    def update(self, tree: Tree, *, atomic: bool = True) -> None:
        """Store nested dicts over the subtree. Outside a block, `atomic=False` lifts the limit on them."""
        with self._session._writing():
            for batch in [flatten(self._ref, tree)] if atomic else batches(self._ref, tree):
                self._session._apply_together(batch).result()

    def replace(self, tree: Tree) -> None:
        """Make the subtree hold just these nested dicts, atomically."""
        self._session._apply_together(chain([(KILL, self._ref)], flatten(self._ref, tree))).result()

    def __setitem__(self, subscripts: Value | Ref, content: Value | Tree) -> None:
        if isinstance(content, Mapping):
            self[subscripts].replace(content)
        else:
            self._session.set(self[subscripts]._ref, content)

    def __delitem__(self, subscripts: Value | Ref) -> None:
        self[subscripts].kill()

    def __bool__(self) -> bool:
        """Whether the node has a value or descendants."""
        return self._session.data(self._ref) != 0

    def __contains__(self, subscripts: Value | Ref) -> bool:
        return self._session.data(self[subscripts]._ref) != 0

    def __iter__(self) -> Iterator["Node"]:
        return self.children()

    def __reversed__(self) -> Iterator["Node"]:
        return self.children(reverse=True)
