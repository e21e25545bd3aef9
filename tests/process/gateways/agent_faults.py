"""Pauses and restarts of the agent that serves the ports."""

import contextlib
import re
import select
import socket
import threading

from cluster import wait_for


def start_agent(cluster, env=None):
    cluster.agents[0].start(env)
    wait_for(lambda: cluster.client("data", "^Unset", check=False).strip() == "0")


@contextlib.contextmanager
def outage(cluster):
    """No write of the first agent's programs can be acknowledged meanwhile."""
    cluster.agents[0].pause()
    try:
        yield
    finally:
        cluster.agents[0].resume()


class LateLinks:
    """Stands between the agent and its servers, and can deliver its last bytes after its death."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.flowing = threading.Event()
        self.flowing.set()
        self.held = 0
        agent = cluster.agents[0]
        self.plain_argv = agent.argv
        config = cluster.folder / "late.toml"
        config.write_text(re.sub(r"127\.0\.0\.1:(\d+)", self._listen, cluster.config.read_text()))
        agent.stop()
        agent.argv = [str(config) if word == str(cluster.config) else word for word in agent.argv]
        start_agent(cluster)

    def lose_agent_during(self, send_long_update, end="kill"):
        """The update is held back, and a new agent starts with links of its own."""
        self.flowing.clear()
        send_long_update()
        wait_for(lambda: self.held > 4000, what="the update to leave the agent")
        getattr(self.cluster.agents[0], end)()
        self.cluster.agents[0].argv = self.plain_argv
        start_agent(self.cluster)

    def _listen(self, address):
        listener = socket.create_server(("127.0.0.1", 0))

        def accept():
            while True:
                link = listener.accept()[0]
                threading.Thread(target=self._carry, args=[link, int(address[1])], daemon=True).start()

        threading.Thread(target=accept, daemon=True).start()
        return f"127.0.0.1:{listener.getsockname()[1]}"

    def _carry(self, near, port):
        late = b""
        with contextlib.suppress(ConnectionError), near, socket.create_connection(("127.0.0.1", port)) as far:
            with contextlib.suppress(ConnectionError):
                while data := (source := select.select([near, far], [], [])[0][0]).recv(1 << 16):
                    if source is far:
                        near.sendall(data)
                    elif self.flowing.is_set():
                        far.sendall(data)
                    else:
                        late += data
                        self.held += len(data)
            self.flowing.wait()
            far.sendall(late)
            while late and far.recv(1 << 16):
                pass
