#!/usr/bin/env python3
"""Makes the rig's calls on the OMI port given. A line of input is a global, a cell's number and a call."""

import struct
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "process" / "gateways"))

import omi_client  # noqa: E402

EXPIRED = "error_6_9"
LOST = (OSError, struct.error)  # A reply that is cut short can't be unpacked.


def path_of(node):
    return "/" + "/".join(node[2:])


def answer(agent, root, verb, *words):
    """None for a lock that is taken."""
    if verb in ("unlock_all", "close"):
        return agent.call(omi_client.DISCONNECT if verb == "close" else omi_client.UNLOCK_ALL).decode()
    path, *words = words[verb in ("lock", "unlock"):]
    node = [*root, *("" if part == "0" else part for part in path.split("/") if part)]
    match verb:
        case "get":
            value = agent.get(node)
            return "" if value is None else "=" + value.decode().replace(" ", "_")
        case "data":
            return str(agent.define(node))
        case "order":
            found = agent.order(node, words[0] == "back")
            return found and path_of([*node[:-1], found])
        case "next":
            found = agent.query(node, words[0] == "back")
            return path_of(found) if found and found[:2] == root else ""
        case "incr":
            return agent.increment(node, words[0]).decode() + ","
        case "lock":
            return "" if agent.lock(node) else None
        case "piece":
            agent.set_piece(node, words[0], int(words[1]), int(words[1]), "^")
        case "extract":
            agent.set_extract(node, words[0], int(words[1]), int(words[1]))
        case _:
            {"set": agent.set, "kill": agent.kill, "unlock": agent.unlock}[verb](node, *words)
    return ""


def reply(agent, name, cell, *call):
    try:
        text = answer(agent, ("^" + name, cell), *call)
        return "lock_timeout" if text is None else f"ok {text}"
    except omi_client.OmiError as error:
        status = f"error_{error.kind}_{error.modifier}"
        return "expired" if status == EXPIRED else status
    except LOST as error:
        return f"outcome_unknown {type(error).__name__}"


def main(port):
    try:
        agent = omi_client.Agent(port)
        agent.socket.settimeout(None)
        agent.connect()
        agent.define(["^RigHello"])
    except (omi_client.OmiError, *LOST):
        return 1
    print("omi", flush=True)
    for line in sys.stdin:
        print(reply(agent, *line.split()), flush=True)
    return 0


if __name__ == "__main__":
    sys.exit(main(int(sys.argv[1])))
