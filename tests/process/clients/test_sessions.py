"""Sessions and their locks, across the failures of servers, agents and clients."""

import contextlib
import select
import socket
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from signal import SIGCONT, SIGSTOP

import pytest

from cluster import wait_for

# Holds the locks ^HELD(n) for the numbers in its arguments. For each line of input it tries a write.
HOLDER = """
import larch, sys
sessions = [larch.connect() for _ in sys.argv[1:]]
for session, number in zip(sessions, sys.argv[1:]):
    session.lock(("HELD", int(number)))
print("holding", flush=True)
for _ in sys.stdin:
    try:
        sessions[0].set(("WROTE", int(sys.argv[1])), 1)
        print("wrote", flush=True)
    except larch.Expired:
        print("expired", flush=True)
"""


@contextlib.contextmanager
def holder(larch, cluster, numbers):
    env = {**cluster.environment(), "PYTHONPATH": larch.__path__[0] + "/.."}
    with subprocess.Popen([sys.executable, "-c", HOLDER, *map(str, numbers)], env=env, text=True,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout.readline() == "holding\n"
            yield process
        finally:
            process.kill()


def try_write(process):
    print(file=process.stdin, flush=True)
    return process.stdout.readline().strip()


def is_free(session, ref):
    granted = session.try_lock(ref)
    session.unlock_all()
    return granted


class LossyWay:
    """A socket that leads to an agent. While `losing` is set, nothing comes back through it."""

    def __init__(self, path, agent):
        self.path = str(path)
        self.losing = False
        self._agent = agent
        self._listener = socket.create_server(self.path, family=socket.AF_UNIX)
        threading.Thread(target=self._serve, daemon=True).start()

    def reconnect(self):
        self._client.shutdown(socket.SHUT_RDWR)

    def _serve(self):
        while True:
            self._client, _ = self._listener.accept()
            self.losing = False
            with self._client as client, socket.socket(socket.AF_UNIX) as agent, contextlib.suppress(OSError):
                agent.connect(self._agent)
                while data := (source := select.select([client, agent], [], [])[0][0]).recv(1 << 16):
                    if source is client:
                        agent.sendall(data)
                    elif not self.losing:
                        client.sendall(data)


def test_requests_whose_replies_were_lost_apply_once_across_a_failover(larch, cluster, folder):
    witness = larch.connect(cluster.agents[0].socket)
    witness.set(("DOOMED",), "first")
    way = LossyWay(folder / "lossy", cluster.agents[0].socket)
    killer, counter, locker = (larch.connect(way.path) for _ in range(3))
    way.losing = True
    with ThreadPoolExecutor(3) as pool:
        calls = [pool.submit(killer.kill, ("DOOMED",)), pool.submit(counter.increment, ("COUNT",)),
                 pool.submit(locker.lock, ("NAME",))]
        wait_for(lambda: not witness.data(("DOOMED",)) and witness.data(("COUNT",))
                 and not is_free(witness, ("NAME",)), what="the requests to apply")
        cluster.leader().kill()
        witness.set(("DOOMED",), "second")
        assert not any(call.done() for call in calls)
        way.reconnect()
        _, count, grant = (call.result() for call in calls)

    assert witness.get(("DOOMED",)) == b"second"
    assert (count, witness.get(("COUNT",))) == (1, b"1")
    assert grant and not is_free(witness, ("NAME",))
    locker.unlock(("NAME",))
    assert is_free(witness, ("NAME",))


def test_a_lock_wait_holds_up_none_of_200_other_clients(larch, cluster, folder):
    agent = cluster.agents[0].socket
    # The package shares a connection among sessions that name the same path.
    paths = [folder / f"agent-{number}" for number in range(200)]
    for path in paths:
        path.symlink_to(agent)
    others = [larch.connect(str(path)) for path in paths]
    owner, waiter = larch.connect(agent), larch.connect(agent)
    owner.lock(("BUSY",))

    with ThreadPoolExecutor(1) as pool:
        began = time.monotonic()
        wait = pool.submit(waiter.lock, ("BUSY",))
        rounds = 0
        while time.monotonic() < began + 5:
            rounds += 1
            for number, other in enumerate(others):
                assert other.lock(("OWN", number), timeout=0) and other.increment(("OWN", number)) == rounds
        assert not wait.done()
        owner.unlock(("BUSY",))
        assert wait.result()


def test_when_an_agent_is_killed_locks_stay_with_those_who_resume_and_the_rest_expire(larch, make_cluster):
    cluster = make_cluster(agents=2)
    witness = larch.connect(cluster.agents[1].socket)
    survivors = [larch.connect(cluster.agents[0].socket) for _ in range(200)]
    for number, session in enumerate(survivors):
        session.lock(("HELD", number))
    with holder(larch, cluster, range(200, 400)):
        cluster.agents[0].kill()
        killed = time.monotonic()
    cluster.agents[0].start()

    first_free = wait_for(lambda: any(is_free(witness, ("HELD", number)) for number in range(200, 400))
                          and time.monotonic(), what="the first lease to expire")
    assert first_free - killed > 8  # The last ping may have been a second earlier.
    assert witness.lock([("HELD", number) for number in range(200, 400)], timeout=30).after_expiry
    assert not any(is_free(witness, ("HELD", number)) for number in range(200))
    assert [session.increment(("N",)) for session in survivors] == list(range(1, 201))


def test_a_client_frozen_for_7_seconds_keeps_its_lock_and_one_frozen_for_12_is_refused(larch, cluster):
    witness = larch.connect(cluster.agents[0].socket)
    with holder(larch, cluster, [12]) as long, holder(larch, cluster, [7]) as short:
        short.send_signal(SIGSTOP)
        long.send_signal(SIGSTOP)
        time.sleep(7)
        short.send_signal(SIGCONT)
        time.sleep(5)
        assert witness.lock(("HELD", 12), timeout=30).after_expiry
        long.send_signal(SIGCONT)

        assert (try_write(short), try_write(long)) == ("wrote", "expired")
        assert not is_free(witness, ("HELD", 7))
        assert witness.data(("WROTE", 12)) == 0


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_a_session_moves_to_another_agent_with_its_lock(larch, make_cluster, fault):
    cluster = make_cluster(agents=2)
    session = larch.connect(",".join(agent.socket for agent in cluster.agents))
    session.lock(("NAME",))
    getattr(cluster.agents[0], fault)()
    assert session.increment(("N",)) == 1
    assert not is_free(larch.connect(cluster.agents[1].socket), ("NAME",))
