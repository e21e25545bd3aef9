"""Does the jobs of time_features.py through Python."""

import sys

import larch


def do_job(db: larch.Session, job: str, size: int, position: str) -> int:
    def count(block: object) -> int:
        answer = 0
        for node in range(1, size + 1):
            value = int(db.get(("Count", node)) or 0) + 1
            db.set(("Count", node), value)
            answer += value
        return answer

    if job == "transaction":
        return db.transact(count)
    if job == "get":
        return len(db.get(("Value", )) or b"")
    if job == "walk":
        return sum(len(value) for _, value in db.walk(("Nodes", )))
    if job == "feed":
        return sum(len(change.value or b"") for change in larch.changes("Nodes", after=position))
    if job == "set":
        db.set(("Value", ), b"v" * size)
    if job == "load":
        with db.deferred():
            for node in range(1, size + 1):
                db.set(("Nodes", node), b"v" * 40)
    return 0


if __name__ == "__main__":
    with larch.connect() as session:
        for name, number, after in map(str.split, sys.stdin):
            print(do_job(session, name, int(number), after), flush=True)
