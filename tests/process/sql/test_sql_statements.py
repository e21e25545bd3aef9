"""One instant, rights, cancelling and faults."""

import pytest

from cluster import wait_for

pytestmark = pytest.mark.xdist_group("sql")

TABLES = """CREATE FOREIGN TABLE a (id int, v int) SERVER larch OPTIONS (global '^A(id)');
            CREATE FOREIGN TABLE b (id int, v int) SERVER larch OPTIONS (global '^B(id)')"""


def await_activity(sql, terminal, condition):
    wait_for(lambda: sql(f"SELECT 1 FROM pg_stat_activity WHERE pid = {terminal.pid} AND {condition}"))


def test_a_statement_and_its_functions_see_one_instant_and_the_next_a_later_one(sql):
    sql.load("^A(1)=1", "^B(1)=1")
    sql(f"""{TABLES}; CREATE OR REPLACE FUNCTION from_b() RETURNS int LANGUAGE plpgsql
                        AS 'BEGIN RETURN (SELECT v FROM b); END'""")
    reader, gate = sql.terminal(), sql.terminal()
    gate("SELECT pg_advisory_lock(1)")
    reader("BEGIN")
    reader.send("SELECT (SELECT v FROM a), pg_advisory_xact_lock(1), (SELECT v FROM b), from_b()")
    await_activity(sql, reader, "wait_event = 'advisory'")
    sql.cluster.client("set", "^B(1)", "2")
    gate("SELECT pg_advisory_unlock(1)")
    assert reader.answer() == ["1||1|1"]
    assert reader("SELECT v FROM b; COMMIT") == ["2"]

    assert reader("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT v FROM a") == ["1"]
    sql.cluster.client("set", "^B(1)", "3")
    assert reader("SELECT v FROM b; COMMIT; SELECT v FROM b") == ["2", "3"]

    assert reader("BEGIN; DECLARE c CURSOR FOR SELECT v FROM a UNION ALL SELECT v FROM b; FETCH c") == ["1"]
    sql.cluster.client("set", "^B(1)", "4")
    assert reader("SELECT v FROM b; FETCH c; COMMIT") == ["4", "3"]


@pytest.mark.parametrize("outer", ["a", "generate_series(1, 2) AS id"])
@pytest.mark.parametrize("language, body", [("sql", "SELECT v FROM b WHERE id = $1"),
                                            ("plpgsql", "BEGIN RETURN (SELECT v FROM b WHERE id = $1); END")])
@pytest.mark.parametrize("kind", ["STABLE", "VOLATILE"])
def test_a_function_in_a_cursor_sees_the_cursors_instant(sql, outer, language, body, kind):
    sql.load("^A(1)=1", "^A(2)=1", "^B(1)=1", "^B(2)=1")
    sql(f"{TABLES}; CREATE OR REPLACE FUNCTION of_b(int) RETURNS int {kind} LANGUAGE {language} AS '{body}'")
    reader = sql.terminal()
    assert reader(f"BEGIN; DECLARE c NO SCROLL CURSOR FOR SELECT of_b(id) FROM {outer}; FETCH c") == ["1"]
    sql.cluster.client("set", "^B(2)", "2")
    assert reader("SELECT v FROM b WHERE id = 2; FETCH c; COMMIT") == ["2", "1"]


def test_so_does_one_that_first_loads_the_extension(sql):
    sql.load("^B(1)=1")
    sql(f"""{TABLES}; CREATE OR REPLACE FUNCTION from_b() RETURNS int LANGUAGE plpgsql
                        AS 'BEGIN RETURN (SELECT v FROM b); END'""")
    reader, gate = sql.terminal(), sql.terminal()
    gate("SELECT pg_advisory_lock(1)")
    reader.send("SELECT from_b(), pg_advisory_xact_lock(1), from_b()")
    await_activity(sql, reader, "wait_event = 'advisory'")
    sql.cluster.client("set", "^B(1)", "2")
    gate("SELECT pg_advisory_unlock(1)")
    assert reader.answer() == ["1||1"]
    assert reader("SELECT from_b()") == ["2"]


def test_each_statement_of_a_script_sees_a_new_instant_and_leaves_no_view_open(sql):
    sql.load("^A(1)=1")
    sql(TABLES)
    reader, gate = sql.terminal(), sql.terminal()
    gate("SELECT pg_advisory_lock(1)")
    reader.send("""DO $$ BEGIN
        FOR i IN 1..200 LOOP PERFORM v FROM a; IF i = 100 THEN COMMIT; END IF; END LOOP;
        PERFORM pg_advisory_xact_lock(1);
        ASSERT (SELECT v FROM a) = 2; END $$""")
    await_activity(sql, reader, "wait_event = 'advisory'")
    sql.cluster.client("set", "^A(1)", "2")
    gate("SELECT pg_advisory_unlock(1)")
    assert reader.answer() == []


def test_a_parallel_worker_opens_no_view_of_its_own(sql):
    sql(f"""{TABLES}; CREATE OR REPLACE FUNCTION rows_of_b() RETURNS int PARALLEL SAFE LANGUAGE plpgsql
                        AS 'BEGIN RETURN (SELECT count(*) FROM b); END'""")
    assert "PARALLEL RESTRICTED" in sql.error("SET force_parallel_mode = on; SELECT rows_of_b()")


def test_statements_that_end_early_or_fail_leave_no_view_open(sql):
    sql.load(*(f"^A({n})={n}" for n in range(3000)))
    sql(TABLES)
    # A session may have 64.
    lines = sql.terminal()("BEGIN;" + """SELECT v FROM a LIMIT 1; SAVEPOINT s;
        SELECT sum(1 / (v - 2000)) FROM a; ROLLBACK TO s;""" * 80 + "COMMIT")
    assert lines.count("0") == 80 and sum("division by zero" in line for line in lines) == 80


def test_the_agents_rights_apply(own_sql):
    sql = own_sql
    sql.load("^A(1)=1", "^A(2)=2", "^A(3)=3", "^B(1)=1")
    sql(TABLES)
    reader = sql.terminal()
    assert reader("SELECT count(*) FROM a") == ["3"]
    sql.cluster.admin("rights", "agent", "--read", "^A(1)", "--read", "^A(3)", "--read", "^B")
    assert reader("TABLE b; SELECT v FROM a WHERE id IN (1, 3)") == ["1|1", "1", "3"]
    for query in ("SELECT count(*) FROM a", "SELECT v FROM a WHERE id = 2"):
        assert "42501: Larch: " in reader(query)[0]


def test_a_wait_can_be_cancelled_and_a_scan_outlasts_the_leader(own_sql):
    sql = own_sql
    sql.load(*(f"^A({n})={n}" for n in range(60000)))
    sql(TABLES)
    reader, doomed = sql.terminal(), sql.terminal()
    assert reader("SELECT v FROM a WHERE id = 5") == ["5"]
    agent = sql.cluster.agents[0]
    agent.pause()
    for terminal, verb, code in ((reader, "cancel", "57014"), (doomed, "terminate", "57P01")):
        terminal.send("SELECT v FROM a WHERE id = 6")
        await_activity(sql, terminal, "state = 'active'")
        sql(f"SELECT pg_{verb}_backend({terminal.pid})")
        assert code in terminal.answer()[0]
    assert "HV00N" in sql.error("""BEGIN; ALTER SERVER larch OPTIONS (ADD timeout '1'); TABLE b""")
    agent.resume()

    assert reader("BEGIN; DECLARE c CURSOR FOR SELECT v FROM a; FETCH c") == ["0"]
    sql.cluster.client("kill", "^A")
    sql.cluster.leader().kill()
    assert reader("FETCH ALL c; COMMIT") == [str(n) for n in range(1, 60000)]
    assert reader("SELECT count(*) FROM a") == ["0"]


def test_a_fetch_does_not_fail_for_an_outage_that_it_never_waited_for(own_sql):
    sql = own_sql
    sql.load(*(f"^A({n})={n}" for n in range(1, 20001)))
    sql(f"{TABLES}; ALTER SERVER larch OPTIONS (ADD timeout '3')")
    reader, agent = sql.terminal(), sql.cluster.agents[0]
    # The third page has been asked for ahead. Once it is here, to turn to it asks for the fourth.
    assert reader("BEGIN; DECLARE c NO SCROLL CURSOR FOR SELECT v FROM a; MOVE 1279 c; FETCH c") == ["1280"]
    reader("SELECT count(*) FROM b")
    agent.pause()
    assert reader("FETCH c; SELECT pg_sleep(4)")[0] == "1281"
    agent.resume()
    assert reader("MOVE 18718 c; FETCH c") == ["20000"]


def test_a_connection_outlasts_its_session_and_an_absent_agent_is_named(sql):
    sql.load("^A(1)=1")
    sql(TABLES)
    reader = sql.terminal()
    assert reader("TABLE a") == ["1|1"]
    [session] = [each for each in sql.cluster.listing("sessions") if each["process"] == reader.pid]
    sql.cluster.admin("sessions", "end", session["id"])
    assert reader("TABLE a") == ["1|1"]

    absent = sql.postgres.folder / "absent.sock"
    sql(f"ALTER SERVER larch OPTIONS (SET agent '{absent}', ADD timeout '1')")
    assert str(absent) in sql.error("TABLE a")
