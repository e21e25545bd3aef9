"""Rights shape what a transaction reads."""

import pytest

from test_rights import limit, python


@pytest.mark.parametrize("gains_it", [False, True])
def test_a_transaction_fails_if_it_loses_the_right_to_what_it_has_read(cluster, gains_it):
    limit(cluster, "--write", "^BIG", "--write", "^PAT(7)", *([] if gains_it else ["--read", "^LOG"]))
    narrower = ["--read", "^BIG", "--write", "^PAT(7)"]
    python(cluster, f"""
        db.set(("BIG",), "x" * 300_000)
        with pytest.raises(larch.Conflict), db.atomic():
            assert db.get(("BIG",))
            if {gains_it}:
                subprocess.run([LARCH, "rights", "agent-ward", "--everything", "--dir", "."], check=True)
            assert db.get(("LOG", 1))
            db.set(("PAT", 7, "dose"), "given")
            subprocess.run([LARCH, "rights", "agent-ward", *{narrower}, "--dir", "."], check=True)
        db.transact(lambda _: db.set(("PAT", 7, "dose"), len(db.get(("BIG",)))))
    """)


@pytest.mark.parametrize("reads_again", [False, True])
@pytest.mark.parametrize("rights", [["--write", "^PAT", "--write", "^LOG", "--write", "^FORM"],
                                    ["--everything"], ["--write", "^PAT(7)"]])
def test_any_other_change_of_rights_costs_it_one_try(cluster, rights, reads_again):
    limit(cluster, "--write", "^PAT(7)", "--write", "^LOG")
    python(cluster, f"""
        def work(_):
            tries.append(db.increment(("PAT", 7, "doses")))
            if len(tries) == 1:
                subprocess.run([LARCH, "rights", "agent-ward", *{rights}, "--dir", "."], check=True)
            if {reads_again}:
                db.get(("PAT", 7, "note"))

        tries = []
        db.transact(work)
        assert tries == [1, 1] and db.get(("PAT", 7, "doses")) == b"1"
    """)


@pytest.mark.parametrize("query", ['("PAT", 7, "ward")', '("PAT", 7), reverse=True'])
def test_wider_rights_fail_a_transaction_whose_query_ended_at_their_edge(cluster, query):
    limit(cluster, "--write", "^PAT(7)")
    python(cluster, f"""
        with pytest.raises(larch.Conflict), db.atomic():
            assert db.query({query}) is None
            db.set(("PAT", 7, "name"), "Eve")
            subprocess.run([LARCH, "rights", "agent-ward", "--write", "^PAT", "--dir", "."], check=True)
    """)


def test_and_one_whose_query_got_there_past_its_own_kill(cluster):
    limit(cluster, "--write", "^PAT(7)")
    python(cluster, """
        db.set(("PAT", 7, "ward"), "A")
        with pytest.raises(larch.Conflict), db.atomic():
            db.kill(("PAT", 7, "ward"))
            assert db.query(("PAT", 7, "name")) is None
            subprocess.run([LARCH, "rights", "agent-ward", "--write", "^PAT", "--dir", "."], check=True)
    """)
    assert cluster.client("data", '^PAT(7,"ward")') == "1"


def test_a_query_that_ended_at_the_edge_can_be_tested_by_value(cluster):
    limit(cluster, "--write", "^PAT(7)", "--write", "^FORM")
    python(cluster, """
        with db.atomic():
            for number in range(2000):
                db.set(("FORM", number), "")
        merge = [LARCH, "merge", "^PAT(7)", "^FORM"]
        with db.atomic():
            assert db.query(("PAT", 7, "ward")) is None
            db.set(("PAT", 7, "name"), "Eve")
            subprocess.run(merge, check=True)
        db.set(("FORM", "year"), "")
        with pytest.raises(larch.Conflict), db.atomic():
            assert db.query(("PAT", 7, "ward")) is None
            db.set(("PAT", 7, "name"), "Ada")
            subprocess.run(merge, check=True)
    """)


def test_a_query_ends_at_the_edge_whatever_its_transaction_has_written(cluster, make_directory):
    limit(cluster, "--write", "^PAT(7)", "--write", "^PAT(8)")
    python(cluster, """
        with pytest.raises(KeyError), db.atomic():
            db.set(("PAT", 8, "ward"), "C")
            db.kill(("PAT", 7, "ward"))
            assert db.query(("PAT", 7, "name")) is None
            db.set(("PAT", 7, "age"), 36)
            db.kill(("PAT", 8, "name"))
            assert db.query(("PAT", 8, "ward"), reverse=True) is None
            raise KeyError
    """)
    mumps = make_directory().mumps()
    line = 'set ^PAT(8,"ward")=1 kill ^PAT(7,"ward") set next=$query(^PAT(7,"name"))'
    for whole in [line, f"tstart () {line} tcommit "]:
        assert mumps.run('set ^PAT(7,"ward")=1') == ""
        assert mumps.run(f"{whole} write next") == ""
