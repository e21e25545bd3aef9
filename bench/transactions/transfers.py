#!/usr/bin/env python3
"""Transfers between random accounts, on Larch and then on PostgreSQL at SERIALIZABLE, with 2 ms links."""

import argparse
import contextlib
import re
import sys
import tempfile
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parent))

from machines import BenchError, Machines, pinned, run  # noqa: E402
from systems import AGENTS, THREADS, Larch, Postgres, Programs  # noqa: E402

# As in transactions.cpp.
ACCOUNTS = 100_000
LARCH_FORMS = ["reading", "pipelined", "adding"]
SESSIONS = [16, 256]
SECONDS = 5
WARM_UP_S = 2  # Not counted: pgbench connects and prepares one session after another.

PICK = rf"""
\set payer random(0, {ACCOUNTS - 1})
\set payee (:payer + random(1, {ACCOUNTS - 1})) % {ACCOUNTS}
"""
WRITES = """
update accounts set balance = :paying::bigint - 1 where id = :payer;
update accounts set balance = :paid::bigint + 1 where id = :payee;
commit;
"""
FORMS = {
    "statements": r"""
begin;
select balance as paying from accounts where id = :payer \gset
select balance as paid from accounts where id = :payee \gset
""" + WRITES,
    "procedure": "call transfer(:payer, :payee);\n",
    "one-update": """
update accounts set balance = balance + case id when :payer then -1 else 1 end where id in (:payer, :payee);
"""
}
PROCEDURE = """
create procedure transfer(payer int, payee int) language plpgsql as $$
declare
  paying bigint := (select balance from accounts where id = payer);
  paid bigint := (select balance from accounts where id = payee);
begin
  update accounts set balance = paying - 1 where id = payer;
  update accounts set balance = paid + 1 where id = payee;
end $$"""


def measure_larch(machines: Machines, programs: Programs) -> None:
    cluster = Larch(machines, programs)
    with contextlib.closing(cluster):
        cluster.start()
        sockets = [cluster.socket(agent) for agent in range(AGENTS)]
        for workload in (f"transfers-{form}-{count}" for form in LARCH_FORMS for count in SESSIONS):
            before, filled = machines.cpu_seconds(), cluster.fill_bytes()
            report = run(
                pinned(machines.cores.clients, [programs.tools / "transactions_bench", workload, *sockets]))
            spent = {name: seconds - before[name] for name, seconds in machines.cpu_seconds().items()}
            agents = sum(seconds for name, seconds in spent.items() if name.startswith("agent"))
            print(f"Larch {workload}: {report.strip()}; "
                  f"CPU s: leader {spent[f'server-{cluster.leader()}']:.1f}, agents {agents:.1f}; "
                  f"{(cluster.fill_bytes() - filled) >> 20} MiB to caches", flush=True)


def pgbench(cluster: Postgres, form: str, sessions: int) -> str:
    cluster.sql("truncate accounts", f"insert into accounts select generate_series(0, {ACCOUNTS - 1}), 0",
                "vacuum analyze accounts")
    script = cluster.folder / "transfer.sql"
    script.write_text(PICK + FORMS[form])
    report = run(
        pinned(cluster.machines.cores.clients, [
            cluster.bin / "pgbench", "-h", "127.0.0.1", "-p", cluster.ports[0].far, "-U", "postgres",
            "--no-vacuum", "--protocol=prepared", "--max-tries=100", f"--client={sessions}",
            f"--jobs={THREADS}", f"--time={WARM_UP_S + SECONDS}", f"--file={script}", "--log",
            f"--log-prefix={cluster.folder}/commits", "postgres"
        ]))
    if cluster.sql("select sum(balance) = 0 and max(balance) > 0 from accounts") != "t":
        raise BenchError("PostgreSQL's accounts don't add up")
    commits = []  # When each ended, in s, and its wait, in ms.
    for log in cluster.folder.glob("commits.*"):
        for line in log.read_text().splitlines():
            _, _, wait_us, _, end_s, end_us, _ = line.split()
            commits.append((int(end_s) + int(end_us) / 1e6, int(wait_us) / 1000))
        log.unlink()
    # Sessions stop one by one at the very end.
    until = max(commits)[0] - 0.2
    waits = sorted(wait for end, wait in commits if until - SECONDS < end <= until)
    retries = re.findall(r"total number of retries: ([0-9]+)", report)[0]
    return (f"{len(waits) / SECONDS:.0f} commits/s; p50 {waits[len(waits) // 2]:.2f} ms, "
            f"p99 {waits[len(waits) * 99 // 100]:.2f}; {retries} retries")


def measure_postgres(machines: Machines, programs: Programs) -> None:
    cluster = Postgres(machines, programs)
    with contextlib.closing(cluster):
        cluster.start()
        cluster.sql("create table accounts (id int primary key, balance bigint) with (fillfactor = 80)",
                    PROCEDURE, "alter database postgres set default_transaction_isolation = serializable")
        settings = ("server_version", "transaction_isolation", "synchronous_commit", "fsync")
        print("PostgreSQL:", ", ".join(f"{name} {cluster.sql(f'show {name}')}" for name in settings))
        for form in FORMS:
            for sessions in SESSIONS:
                print(f"PostgreSQL {form}-{sessions}: {pgbench(cluster, form, sessions)}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default=HERE.parents[1] / "build")
    parser.add_argument("--tools", type=Path, default=Path("/var/tmp/larch-bench"),
                        help="where PostgreSQL is installed")
    options = parser.parse_args()
    build, tools = options.build.resolve(), options.tools.resolve()
    for measure, folder_of_tools in ((measure_larch, build), (measure_postgres, tools)):
        with tempfile.TemporaryDirectory() as folder:
            measure(Machines(Path(folder), build / "delay-relay"),
                    Programs(folder_of_tools, build / "larch", build / "peer-bench"))


if __name__ == "__main__":
    main()
