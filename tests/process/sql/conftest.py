"""The tests of a file share one cluster and one PostgreSQL, and each finds both empty."""

import json
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

from cluster import Cluster
from postgres import Postgres, open_to_postgres


@pytest.fixture(scope="module")
def postgres():
    with Postgres() as running:
        running("CREATE EXTENSION larch_fdw")
        yield running


@pytest.fixture(scope="module")
def sql_cluster():
    folder = Path(tempfile.mkdtemp(prefix="larch-test-"))
    cluster = Cluster(folder / "cluster")
    try:
        yield cluster.start()
    finally:
        cluster.stop()
        cluster.check_logs()
        shutil.rmtree(folder)


class Site:
    """Calling it runs SQL, on a database whose server `larch` is the cluster's first agent."""

    def __init__(self, postgres, cluster):
        self.postgres, self.cluster, self.error = postgres, cluster, postgres.error
        self.terminals = []
        postgres(f"""DROP SERVER IF EXISTS larch CASCADE;
            CREATE SERVER larch FOREIGN DATA WRAPPER larch_fdw
              OPTIONS (agent '{open_to_postgres(cluster.agents[0])}')""")

    def __call__(self, script):
        return self.postgres(script)

    def load(self, *lines):
        text = "\n".join(line.strip() for each in lines for line in each.strip().splitlines())
        self.cluster.client("load", "-", input=f"Test\n01-JAN-2027 00:00:00 ZWR\n{text}\n")

    def scans(self, query, settings=""):
        """What EXPLAIN ANALYZE says of each foreign scan, by its table."""
        def below(plan):
            return [plan, *(node for child in plan.get("Plans", []) for node in below(child))]

        plan = json.loads("".join(self(f"{settings}; EXPLAIN (ANALYZE, FORMAT JSON) {query}")))[0]["Plan"]
        return {node["Relation Name"]: node for node in below(plan) if node["Node Type"] == "Foreign Scan"}

    def terminal(self):
        self.terminals.append(Terminal(self.postgres))
        return self.terminals[-1]


class Terminal:
    """A connection that lasts. Errors come among the lines."""

    def __init__(self, postgres):
        self.psql = subprocess.Popen(postgres.psql(), env=postgres.environment, text=True,
                                     stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        self.pid = int(self("SELECT pg_backend_pid()")[0])

    def send(self, script):
        print(f"{script};\n\\echo END", file=self.psql.stdin, flush=True)

    def answer(self):
        lines = []
        while (line := self.psql.stdout.readline()) not in ("END\n", ""):
            lines.append(line.removesuffix("\n"))
        return lines

    def __call__(self, script):
        self.send(script)
        return self.answer()


def site_on(postgres, cluster):
    site = Site(postgres, cluster)
    yield site
    for terminal in site.terminals:
        terminal.psql.kill()
        terminal.psql.communicate()


@pytest.fixture
def sql(postgres, sql_cluster):
    while name := sql_cluster.client("order", ""):
        sql_cluster.client("kill", name)
    yield from site_on(postgres, sql_cluster)


@pytest.fixture
def own_sql(postgres, cluster):
    """With a cluster that the test may harm."""
    yield from site_on(postgres, cluster)
