"""IMPORT FOREIGN SCHEMA, on a made-up dictionary in FileMan's form."""

import pytest

pytestmark = pytest.mark.xdist_group("sql")

DICTIONARY = '''
    ^DIC(0)="FILE^1^7002^3"
    ^DIC(7001,0)="WARD, OPEN^7001"
    ^DIC(7001,0,"GL")="^DIC(7000.5,""W"","
    ^DIC(7002,0)="GUEST^7002"
    ^DIC(7002,0,"GL")="^ZG("
    ^DIC(7003,0)="NO FIELDS^7003"
    ^DIC(7003,0,"GL")="^ZN("
    ^DIC("B","GUEST",7002)=""
    ^DD(7001,.01,0)="NAME^RF^^0;1^Q"
    ^DD(7002,0)="FIELD^^20^12"
    ^DD(7002,.001,0)="NUMBER^NJ8,0^^ ^Q"
    ^DD(7002,.01,0)="NAME^RFJ30^^0;1^Q"
    ^DD(7002,.01,1,1,0)="7002^B"
    ^DD(7002,.02,0)="SEX^RS^M:MALE;F:WOMAN'S;^0;2^Q"
    ^DD(7002,.03,0)="DATE OF BIRTH^D^^0;3^S %DT=""EX"" D ^%DT S X=Y"
    ^DD(7002,.04,0)="AGE^CJ3^^ ; ^S X=1"
    ^DD(7002,1,0)="WARD^*P7001'X^DIC(7000.5,""W"",^.1;1^Q"
    ^DD(7002,2,0)="NAME^F^^.1;2^Q"
    ^DD(7002,3,0)="ORDER^NJ5,2^^.1;3^Q"
    ^DD(7002,4,0)="2ND CODE^K^^X;E1,245^Q"
    ^DD(7002,5,0)="PAYER^V^^.1;4^Q"
    ^DD(7002,10,0)="VISIT^7002.01DA^^V;0"
    ^DD(7002,20,0)="NOTE^7002.02^^2;0"
    ^DD(7002,"B","NAME",.01)=""
    ^DD(7002.01,.01,0)="TIME^MD^^0;1^S %DT=""ETX"" D ^%DT S X=Y"
    ^DD(7002.01,1,0)="DOSE^7002.11^^1;0"
    ^DD(7002.11,.01,0)="AMOUNT^MNJ3,0^^0;1^Q"
    ^DD(7002.11,1,0)="LOOP^7002.01^^1;0"
    ^DD(7002.02,.01,0)="NOTE^WL^^0;1^Q"
'''
DATA = '''
    ^DIC(7000.5,"W",4,0)="EAST"
    ^ZG(0)="GUEST^7002^2^2"
    ^ZG(1,0)="ANN^F^2500704"
    ^ZG(1,.1)="4^NAN^1.5^4;DIC(4,"
    ^ZG(1,2,0)="^^2^2"
    ^ZG(1,2,1,0)="well^"
    ^ZG(1,2,2,0)="enough"
    ^ZG(1,"V",0)="^7002.01DA^3240105.093^1"
    ^ZG(1,"V",3240105.093,0)=3240105.093
    ^ZG(1,"V",3240105.093,1,0)="^7002.11^2^2"
    ^ZG(1,"V",3240105.093,1,1,0)=10
    ^ZG(1,"V",3240105.093,1,2,0)=20
    ^ZG(1,"V","B",3240105.093,3240105.093)=""
    ^ZG(1,"X")="W $P(X,""^"")"
    ^ZG(2,0)="BO"_$C(203)_"^M^soon"
    ^ZG("B","ANN",1)=""
'''
TABLES = "SELECT foreign_table_name FROM information_schema.foreign_tables ORDER BY 1"


def importing(files, options=""):
    return f'IMPORT FOREIGN SCHEMA "{files}" FROM SERVER larch INTO public {options};'


def test_a_file_comes_with_its_dates_pointers_and_multiples(sql):
    sql.load(DICTIONARY, DATA)
    assert sql(importing("guest,7001,7002") + TABLES) == [
        "guest", "guest_visit", "guest_visit_dose", "ward_open"]
    assert sql("\\t off\n SELECT * FROM guest WHERE ien = 1") == [
        "ien|name|sex|date_of_birth|ward|name_2|order|n2nd_code|payer|note",
        '1|ANN|WOMAN\'S|1950-07-04|4|NAN|1.5|W $P(X,"^")|4;DIC(4,|well^', "enough", "(1 row)"]
    assert sql("""SELECT g.name, w.name, v.time, sum(d.amount) FROM guest g JOIN ward_open w ON w.ien = g.ward
                  JOIN guest_visit v ON v.guest_ien = g.ien
                  JOIN guest_visit_dose d ON (d.guest_ien, d.guest_visit_ien) = (g.ien, v.ien)
                  WHERE g.ien = 1 GROUP BY 1, 2, 3""") == ["ANN|EAST|2024-01-05 09:30:00|30"]
    assert any("points_to 'ward_open'" in line for line in sql("\\d guest"))
    assert "rows=2 " in sql("EXPLAIN TABLE guest")[0]
    assert "piece 3 of ^ZG(2,0) is not a valid date" in sql.error("SELECT date_of_birth FROM guest")


def test_files_are_chosen_by_name_number_or_all(sql):
    assert "no file" in sql.error(importing("all"))
    sql.load(DICTIONARY, DATA)
    assert sql("BEGIN;" + importing("WARD, OPEN") + TABLES) == ["ward_open"]
    assert '^DIC has no file "9"' in sql.error(importing("7001,9"))
    assert "file 7003 has no fields" in sql.error(importing("7003"))
    assert "encoding, misfit" in sql.error(importing("7001", "OPTIONS (rows '1')"))
    assert len(sql(importing("all", "OPTIONS (encoding 'LATIN1', misfit 'null')") + TABLES)) == 4
    assert sql("SELECT name, date_of_birth FROM guest WHERE ien = 2") == ["BOË|NULL"]


def test_places_count_as_the_site_does_and_newer_types_are_known(sql):
    letters = "$C(" + ",".join(map(str, "дд".encode())) + ")"
    sql.load('^DIC(9,0)="DOSE"', '^DIC(9,0,"GL")="^ZD("',
             '^DD(9,1,0)="HEAD^F^^1;E1,4"', '^DD(9,2,0)="TAIL^F^^1;E5,9"', '^DD(9,3,0)="AT^Dt15^^0;1"',
             '^DD(9,4,0)="GIVEN^St11^^0;2"', '^DD(9,5,0)="ODD^Nt99^^0;3"',
             '^ZD(1,0)="3240105.143000440^1^1:2"', f'^ZD(1,1)={letters}_"abcd"')
    assert sql("BEGIN; SET TIME ZONE 'Etc/GMT+5';" + importing("9") + "TABLE dose") == [
        "1|ддab|cd|2024-01-05 09:30:00-05|YES|1:2"]
    assert sql(importing("9", "OPTIONS (counts 'bytes')") + "SELECT head, tail FROM dose") == ["дд|abcd"]


def test_a_file_is_found_by_a_name_in_its_encoding(sql):
    sql.load('^DIC(9,0)="GR"_$C(214)_"SSE"', '^DIC(9,0,"GL")="^ZD("', '^DD(9,1,0)="CM^N^^0;1"')
    assert sql(importing("GRÖSSE", "OPTIONS (encoding 'LATIN1')") + TABLES) == ["gr_sse"]


def test_a_meaning_that_is_not_text_is_not_silently_dropped(sql):
    sql.load('^DIC(9,0)="RASH"', '^DIC(9,0,"GL")="^ZD("', '^DD(9,1,0)="GRADE^S^2:S"_$C(201)_"V;^0;1"',
             "^ZD(1,0)=2")
    assert "field 1, grade, is not valid UTF8" in sql.error(importing("9"))
    assert "WARNING" in sql.terminal()("BEGIN;" + importing("9", "OPTIONS (misfit 'null')") + "ROLLBACK")[0]
    assert sql(importing("9", "OPTIONS (encoding 'LATIN1')") + "SELECT grade FROM rash") == ["SÉV"]


def test_a_retired_file_or_field_leaves_its_name_to_a_live_one(sql):
    sql.load('^DIC(8,0)="*RASH"', '^DIC(8,0,"GL")="^ZO("', '^DD(8,1,0)="*OLD^F^^0;1"',
             '^DIC(9,0)="RASH"', '^DIC(9,0,"GL")="^ZD("', '^DD(9,1,0)="*CAUSE^F^^0;1"',
             '^DD(9,5,0)="CAUSE^F^^0;2"', '^ZD(1,0)="old^new"')
    assert sql(importing("all") + "SELECT cause, cause_1 FROM rash; SELECT count(old) FROM rash_8") == [
        "new|old", "0"]


def test_a_file_too_wide_for_one_table_with_long_labels(sql):
    sql.load('^DIC(9,0)="WIDE"', '^DIC(9,0,"GL")="^ZW("', '^ZW(1,1700)="last"',
             *(f'^DD(9,{n},0)="{"L" * 70}^F^^{n};1"' for n in range(1, 1701)))
    assert sql(importing("9") + TABLES + f"; SELECT {'l' * 58}_1700 FROM wide_2") == [
        "wide", "wide_2", "last"]
