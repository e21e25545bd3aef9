"""A seek must find what a scan would, and read little."""

import random

import pytest

from cluster import wait_for

pytestmark = pytest.mark.xdist_group("sql")

NUMBERS = ["-1000", "-2.5", "-1", "0", ".001", ".5", "1", "2", "10", "11", "99.9", "100",
           "999999999999999999"]
WORDS = ["-", "-1", "-1x", "0", "007", "1", "10", "1a", "A", "AB", "AB%", "ABC", "B", "a", "a_b"]
DAYS = ["1991231.24", "2450000", "2450100", "2450101", "2991231.12", "2991231.24", "3000101", "3000101.0001",
        "3000200", "3000229.2359"]


def any_condition(draw):
    column = draw.choice("nnwd")
    if column == "n":
        values = [*NUMBERS, "1.00", "3", "'NaN'::numeric", "1e60", "1e-60", "1.00000000000000000001", "NULL",
                  "2::smallint", "10::bigint"]
    elif column == "w":
        values = [f"'{word}'" for word in [*WORDS, "", "1.0", "x" * 2000]] + ["NULL"]
        if draw.random() < 0.4:
            start = draw.choice(WORDS)[:draw.randint(0, 2)]
            return draw.choice([f"w LIKE '{start}%'", f"w ^@ '{start}'", f"w LIKE '{start}_'"])
    else:
        days = ["1900-01-01", "1945-01-01", "1999-12-31", "2000-01-01", "2000-02-01", "2000-02-29",
                "infinity", "-infinity", "1600-01-01"]
        values = [f"'{day}'::{kind}" for day in days for kind in ("date", "timestamp", "timestamptz")]
        values += ["'1999-12-31 12:00'::timestamp", "'2000-01-01 00:01'::timestamp"]
    if draw.random() < 0.25:
        return f"{column} IN ({', '.join(draw.choices(values, k=draw.randint(2, 40)))})"
    sides = [column, draw.choice(values)]
    draw.shuffle(sides)
    return f" {draw.choice(['=', '=', '<', '<=', '>', '>=', '<>'])} ".join(sides)


@pytest.mark.parametrize("order", ["nwd", "wdn", "dnw"])
@pytest.mark.parametrize("number_type, word_type", [("numeric", "text"), ("numeric(20)", "varchar(3)")])
def test_any_conditions_give_what_they_give_on_a_local_copy(sql, order, number_type, word_type):
    draw = random.Random(order)
    lines, expected = [], []
    for number in NUMBERS:
        for word in WORDS:
            for day in draw.sample(DAYS, 2):
                parts = {"n": number, "w": f'"{word}"', "d": day}
                first, second, third = (parts[letter] for letter in order)
                row = f'^S({first},"in",{second},{third}'
                expected.append(str(len(expected)))
                lines.append(f'{row},"v")={expected[-1]}')
                # Enough to skip that seeks cross pages.
                for junk in range(draw.choice([0] * 30 + [3, 400])):
                    place = draw.choice([f'{row},"a"', f'{row},"z"', f'^S({first},"b"', f'^S({first},"out"'])
                    lines.append(f"{place},{len(lines)},{junk})=1")
    sql.load(*lines)
    first, second, third = order
    sql(f"""CREATE FOREIGN TABLE s (n {number_type}, w {word_type},
                                    d timestamp OPTIONS (format 'fileman'), v int OPTIONS (node '"v"'))
              SERVER larch OPTIONS (global '^S({first},"in",{second},{third})');
            DROP TABLE IF EXISTS copy; CREATE TABLE copy AS TABLE s""")
    assert sql("SELECT v FROM copy ORDER BY v") == expected

    queries = ["SELECT count(*), sum(hashint4(v)) FROM {0} WHERE "
               + " AND ".join(any_condition(draw) for _ in range(draw.randint(1, 3))) for _ in range(300)]
    queries += [
        "SELECT md5(string_agg(n::text, ',')) FROM (SELECT n FROM {0} WHERE w = 'A' ORDER BY n) AS sorted",
        "SELECT count(*) FROM {0} a JOIN {0} b USING (n, w, d) WHERE a.v < 40",
        "SELECT count(b.v) FROM copy a LEFT JOIN {0} b ON b.n = a.n + 1 AND b.w = a.w WHERE a.v % 20 = 0",
        "SELECT sum((SELECT count(*) FROM {0} b WHERE b.d > a.d AND b.n = a.n)) FROM copy a WHERE v % 40 = 0",
    ]
    sought, scanned = (sql(";".join(query.format(table) for query in queries)) for table in ("s", "copy"))
    assert list(zip(queries, sought)) == list(zip(queries, scanned))
    assert sum(not answer.startswith("0|") for answer in sought) > 100


def test_modifiers_zones_and_lists_of_dates_are_sought_widely_enough(sql):
    sql.load(*(f'^N({n})=1\n^W("N{n}")=1\n^D({1000101 + n % 899 * 10000 + n % 28})=1'
               for n in range(9, 5000)),
             "^N(6.5)=1", "^N(7.4)=1", "^N(7.5)=1", '^W("ABCDE  ")=1', "^D(3240104.2)=1", "^D(3240106.04)=1")
    sql("""CREATE FOREIGN TABLE n (n numeric(10)) SERVER larch OPTIONS (global '^N(n)');
           CREATE FOREIGN TABLE w (w varchar(5)) SERVER larch OPTIONS (global '^W(w)');
           CREATE FOREIGN TABLE d (d timestamp OPTIONS (format 'fileman'))
             SERVER larch OPTIONS (global '^D(d)')""")
    for zone, condition, count in [
        ("UTC", "n WHERE n = 7", 2), ("UTC", "n WHERE n >= 7 AND n < 9", 3),
        ("UTC", "w WHERE w = 'ABCDE'", 1), ("UTC", "w WHERE w IN ('N77', 'N4000')", 2),
        ("Etc/GMT+12", "d WHERE d = '2024-01-05 08:00+00'::timestamptz", 1),
        ("Etc/GMT-14", "d WHERE d = '2024-01-05 14:00+00'::timestamptz", 1),
        ("UTC", "d WHERE d IN ('2024-01-04 20:00', '2024-01-06 04:00')", 2),
    ]:
        setting, query = f"SET TIME ZONE '{zone}'", f"SELECT count(*) FROM {condition}"
        assert sql(f"{setting}; {query}") == [str(count)], condition
        assert sql.scans(query, setting)[condition[0]]["Nodes Passed"] <= 256, condition


def test_two_long_lists_are_not_multiplied_out(sql):
    sql.load(*(f'^P({n},"orders",{n * 30})=1' for n in range(1, 11)))
    sql("""CREATE FOREIGN TABLE o (patient int, n int)
             SERVER larch OPTIONS (global '^P(patient,"orders",n)')""")
    listed = ",".join(map(str, range(1, 201)))
    query = f"SELECT count(*) FROM o WHERE patient IN ({listed}) AND n IN ({listed})"
    assert sql(query) == ["6"]
    assert sql.scans(query)["o"]["Requests"] <= 200


def test_a_range_begins_with_the_value_of_its_first_node(sql):
    sql.load(*(f"^N({number})=1" for number in NUMBERS), *(f'^W("{word}")=1' for word in WORDS))
    sql("""CREATE FOREIGN TABLE n (n numeric, v int) SERVER larch OPTIONS (global '^N(n)');
           CREATE FOREIGN TABLE w (w text, v int) SERVER larch OPTIONS (global '^W(w)')""")
    assert sql("".join(f"SELECT sum(v) FROM n WHERE n >= {number};" for number in NUMBERS)) == [
        str(left) for left in range(len(NUMBERS), 0, -1)]
    assert sql("".join(f"SELECT sum(v) FROM w WHERE w ^@ '{word}';" for word in WORDS)) == [
        str(sum(other.startswith(word) for other in WORDS)) for word in WORDS]


def test_conditions_and_joins_read_little_of_large_tables(sql):
    count = 20000
    records = range(1, count + 1)
    sql.load(*(f'^P({n},0)="N{n:05}^{n * 7 % count + 1}"\n^P("B","N{n:05}",{n})=""' for n in records),
             *(f"^P(5,1,{n},0)={n}" for n in records))
    sql("""CREATE FOREIGN TABLE p (id bigint, name text OPTIONS (node '0', piece '1'),
                                   friend numeric OPTIONS (node '0', piece '2'))
             SERVER larch OPTIONS (global '^P(id)');
           CREATE FOREIGN TABLE q (id int, name text OPTIONS (node '0', piece '1'))
             SERVER larch OPTIONS (global '^P(id)');
           CREATE FOREIGN TABLE b (name varchar, id int) SERVER larch OPTIONS (global '^P("B",name,id)')""")
    for preparation in ("", "ANALYZE p, q, b"):
        sql(preparation)
        for query, answer, most in [
            ("SELECT name FROM p WHERE id = 19000", ["N19000"], 1),
            ("SELECT name FROM p WHERE id = 5", ["N00005"], 1),
            ("SELECT name FROM p WHERE id IN (19000, 7, 7)", ["N00007", "N19000"], 2),
            ("SELECT name FROM p WHERE id > 15000 AND id < 15002", ["N15001"], 1),
            ("SELECT name FROM p WHERE id BETWEEN 5 AND 6", ["N00005", "N00006"], 2),
            ("SELECT id FROM p ORDER BY id LIMIT 2", ["1", "2"], 1),
            ("SELECT count(*) FROM b WHERE name LIKE 'N1234%'", ["10"], 1),
            ("SELECT q.name FROM b JOIN p USING (id) JOIN q ON q.id = friend WHERE b.name = 'N01000'",
             ["N07001"], 1),
            ("SELECT max(q.name) FROM p JOIN q ON q.id = friend WHERE p.id BETWEEN 11 AND 20",
             ["N00141"], 10),
        ]:
            assert sql(query) == answer
            for scan in sql.scans(query).values():
                assert scan["Requests"] <= most and scan["Nodes Passed"] <= 256 * most, (query, scan)
        whole = sql.scans("SELECT count(q.name) FROM p JOIN q ON q.id = friend")
        assert [scan["Requests"] < 20 for scan in whole.values()] == [True, True], whole
        assert whole["p"]["Nodes Passed"] < count * 1.1  # Neither the index nor the large record.
    assert sql("""SET plan_cache_mode = force_generic_plan;
                  PREPARE one(int) AS SELECT name FROM p WHERE id = $1;
                  EXECUTE one(3); EXECUTE one(NULL); EXECUTE one(4)""") == ["N00003", "N00004"]


def test_a_lookup_is_not_recorded_as_an_extract(own_sql):
    cluster = own_sql.cluster
    own_sql.load('^DRUG(7)="aspirin"', *(f'^PAT({number})="{"x" * 500}"' for number in range(1, 3001)))
    own_sql("CREATE FOREIGN TABLE drug (id int, name text) SERVER larch OPTIONS (global '^DRUG(id)')")
    own_sql("SELECT name FROM drug WHERE id = 7")
    cluster.client("extract", "^PAT")
    wait_for(lambda: "extract ^PAT" in cluster.admin("history", "--admin").stdout)
    assert "^DRUG" not in cluster.admin("history", "--admin").stdout
