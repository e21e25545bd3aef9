"""What a foreign table's options make of nodes."""

import pytest

pytestmark = pytest.mark.xdist_group("sql")


def test_columns_come_from_subscripts_pieces_bytes_and_lines(sql):
    sql.load('''
        ^P(0)="header"
        ^P(1)="own"
        ^P(1,0)="ANN^F^^12.50"
        ^P(1,"a","b")="x::y::z"
        ^P(1,"note",0)="^^2^2"
        ^P(1,"note",1,0)="one^"
        ^P(1,"note",2,0)=""
        ^P(1,"note",10,0)="three"
        ^P(1,"note","B",0)="no line"
        ^P(1,"z")="abcdef"
        ^P(2,"other")=1
        ^P(3,0)="BOB^X"
        ^P("B","ANN",1)=""''')
    assert sql('''
        CREATE FOREIGN TABLE p (
          gone int, id int OPTIONS (above '0'), own text,
          name varchar(5) OPTIONS (node '0', piece '1'),
          sex text OPTIONS (node '0', piece '2', codes 'M:MALE;F:FEMALE'),
          empty int OPTIONS (node '0', piece '3'), fee numeric OPTIONS (node '0', piece '4'),
          y text OPTIONS (node '"a","b"', piece '2', delimiter '::'),
          note text OPTIONS (node '"note"', format 'lines'), part text OPTIONS (node '"z"', extract '2,4')
        ) SERVER larch OPTIONS (global '^P(id)');
        ALTER FOREIGN TABLE p DROP gone;
        SELECT * FROM p; SELECT count(*) FROM p; SELECT p FROM p WHERE id = 3; ANALYZE p''') == [
        "1|own|ANN|FEMALE|NULL|12.50|y|one^", "", "three|bcd",
        "2|NULL|NULL|NULL|NULL|NULL|NULL|NULL|NULL", "3|NULL|BOB|X|NULL|NULL|NULL|NULL|NULL",
        "3", "(3,,BOB,X,,,,,)"]
    assert sql('''
        CREATE FOREIGN TABLE names (name text, the_id int)
          SERVER larch OPTIONS (global '^P("B", name, the_id)');
        CREATE FOREIGN TABLE header (value text) SERVER larch OPTIONS (global '^P(0)');
        CREATE FOREIGN TABLE absent (value text) SERVER larch OPTIONS (global '^Q');
        TABLE names; TABLE header; TABLE absent''') == ["ANN|1", "header"]
    assert "cannot insert" in sql.error("INSERT INTO header VALUES ('x')")


@pytest.mark.parametrize("form, pairs", [
    ("fileman", {
        "3240229.1305": "2024-02-29 13:05:00", "3231231.24": "2024-01-01 00:00:00",
        "2450000": "1945-01-01 00:00:00", "2450700": "1945-07-01 00:00:00",
        "1991231.000001": "1899-12-31 00:00:01", "3230229": "NULL", "3231301": "NULL", "3230001": "NULL",
        "3230101.2401": "NULL", "3230101.106": "NULL", "3230100.1": "NULL", "T": "NULL", "-323010": "NULL"}),
    ("horolog", {
        "1": "1841-01-01 00:00:00", "66535,3661": "2023-03-02 01:01:01", "5,86400": "NULL", "5,": "NULL",
        "99999999999": "NULL"}),
])
def test_dates(sql, form, pairs):
    sql.load(*(f'^D({index})="{stored}"' for index, stored in enumerate(pairs)))
    assert sql(f"""CREATE FOREIGN TABLE d (id int, at timestamp OPTIONS (format '{form}'))
                     SERVER larch OPTIONS (global '^D(id)', misfit 'null');
                   SELECT at FROM d""") == list(pairs.values())


def test_a_value_that_does_not_fit_names_its_node_and_is_not_shown(sql):
    sql.load('^V(1,"a")="x^5"', '^V(2,"a")="x^secret"', '^V(3,"a")="x^70000"', '^V(3.5,"a")="x^1"')
    sql("""CREATE FOREIGN TABLE v (id int, n smallint OPTIONS (node '"a"', piece '2'))
             SERVER larch OPTIONS (global '^V(id)')""")
    error = sql.error("SELECT n FROM v")
    assert '22P02: piece 2 of ^V(2,"a") is not a valid smallint, for column "n" of "v"' in error
    assert "secret" not in error
    assert '^V(3,"a")' in sql.error("SELECT n FROM v WHERE id = 3")
    assert "subscript 1 of ^V(3.5) is not a valid integer" in sql.error("SELECT id FROM v")
    assert sql("ANALYZE v; SELECT n FROM v WHERE id = 1") == ["5"]
    assert sql("ALTER SERVER larch OPTIONS (ADD misfit 'null'); SELECT * FROM v ORDER BY id DESC") == [
        "NULL|1", "3|NULL", "2|NULL", "1|5"]


@pytest.mark.parametrize("language, body", [("sql", "SELECT $1::int > 0"),
                                            ("plpgsql", "BEGIN RETURN $1::int > 0; END")])
def test_a_misfit_of_a_domain_is_null_and_leaves_nothing_behind(sql, language, body):
    sql.load("^W(1)=12", '^W(2)="UNKNOWN"', "^W(3)=-5", "^W(4)=14")
    lines = sql(f"""BEGIN;
        CREATE FUNCTION is_ward(text) RETURNS bool STABLE SECURITY DEFINER LANGUAGE {language} AS '{body}';
        CREATE DOMAIN ward AS text CHECK (is_ward(VALUE));
        CREATE FOREIGN TABLE w (id int, ward ward) SERVER larch OPTIONS (global '^W(id)', misfit 'null');
        CREATE ROLE analyst; GRANT SELECT ON w TO analyst; ANALYZE w;
        SET ROLE analyst; SELECT ward FROM w; SELECT current_user""")
    assert lines == ["12", "NULL", "NULL", "14", "analyst"]


@pytest.mark.parametrize("kind, stored", [("height", "-5"), ("tsvector", '"a:x"')])
def test_any_refusal_of_the_text_names_its_node(sql, kind, stored):
    sql.load(f"^H(1)={stored}")
    assert f"^H(1) is not a valid {kind}" in sql.error(f"""BEGIN;
        CREATE DOMAIN height AS int CHECK (VALUE > 0);
        CREATE FOREIGN TABLE h (id int, v {kind}) SERVER larch OPTIONS (global '^H(id)'); TABLE h""")


def test_options_meet_stored_bytes_in_their_encoding(sql):
    sql.load('^P("S"_$C(252)_"d",7,"gr"_$C(246))="M"_$C(220)_$C(167)_"ANNA"')
    table = """CREATE FOREIGN TABLE p (id int, given text OPTIONS (node '"grö"', piece '2'),
                                       raw text OPTIONS (node '"gr"_$C(246)', piece '1'))
                 SERVER larch OPTIONS (global '^P("Süd",id)', encoding 'LATIN1', delimiter '{}'); TABLE p"""
    assert "the encoding lacks" in sql.error("BEGIN;" + table.format("€"))
    assert sql(table.format("§")) == ["7|ANNA|MÜ"]


def test_bytes_that_are_not_text(sql):
    sql.load('^B("caf"_$C(233))="na"_$C(239)_"ve"', '^B("nul")="a"_$C(0)_"b"', '^B("utf")=$C(195,169)')
    sql("""CREATE FOREIGN TABLE b (k text, v text) SERVER larch OPTIONS (global '^B(k)');
           CREATE FOREIGN TABLE raw (k bytea, v bytea) SERVER larch OPTIONS (global '^B(k)')""")
    error = sql.error("SELECT v FROM b")
    assert '22021: ^B("caf"_$ZCH(233)) is not valid UTF8 text' in error and "LATIN1" in error
    assert sql("SELECT v FROM b WHERE k = 'utf'") == ["é"]
    assert sql(r"SELECT v FROM raw WHERE k IN ('caf\351', 'nul', '')") == [r"\x6e61ef7665", r"\x610062"]
    sql("ALTER FOREIGN TABLE b OPTIONS (ADD encoding 'LATIN1')")
    assert sql("SELECT * FROM b WHERE k IN ('café', '€'); SELECT k FROM b WHERE k LIKE 'caf%'") == [
        "café|naïve", "café"]
    assert '^B("nul") is not valid LATIN1 text' in sql.error("TABLE b")


def test_wrong_options_are_refused(sql):
    for column, table, message in [
        ("", "rows '1'", "a table needs one"),
        ("", "global 'P(id)'", "expected a reference"),
        ("", "global '^P(id'", 'option "global"'),
        ("", """global '^P("",id)'""", "can't be empty"),
        ("", "global '^P(id)', agent '/x'", "The options are: global, rows"),
        ("", "global '^P(id)', encoding 'SJIS'", "single bytes"),
        ("", "global '^P(other)'", 'has no column "other"'),
        ("", "global '^P(id,id)'", "no second column"),
        ("", "global '^P(v)', misfit 'skip'", "expected error or null"),
        ("OPTIONS (piece '0')", "global '^P(id)'", "positive whole number"),
        ("OPTIONS (piece '1')", "global '^P(v)'", "both a subscript and part of a value"),
        ("OPTIONS (extract '3,2')", "global '^P(id)'", "after the last"),
        ("OPTIONS (node 'name')", "global '^P(id)'", 'option "node"'),
        ("OPTIONS (format 'fileman')", "global '^P(id)'", "must be a date"),
        ("OPTIONS (format 'lines'), w text OPTIONS (node '0')", "global '^P(id)'", "among the lines"),
    ]:
        assert message in sql.error(f"""BEGIN; CREATE FOREIGN TABLE t (id int, v text {column})
                                          SERVER larch OPTIONS ({table}); TABLE t"""), (column, table)
