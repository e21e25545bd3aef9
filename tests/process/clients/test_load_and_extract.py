import glob
import os
import random
import re
import subprocess
import threading
import unicodedata

import pytest

from cluster import LARCH, larch
from known_issues import known_issue, promised


def icu_version():
    return max(glob.glob("/usr/lib/*/libicuio.so.*.*")).split(".so.")[1]


@pytest.fixture
def gtm(folder):
    """Runs one of GT.M's programs on a database file of its own."""
    dist = max(glob.glob("/usr/lib/*/fis-gtm/*/"))
    environment = {
        "gtm_dist": dist,
        "gtmroutines": f"{dist}libgtmutil.so",
        "gtmgbldir": str(folder / "m.gld"),
    }

    def gtm(program, *arguments, input=b"", utf8=False):
        mode = {"gtm_chset": "UTF-8", "LC_ALL": "C.UTF-8", "gtm_icu_version": icu_version()} if utf8 else {}
        subprocess.run([dist + program, *arguments], input=input, env=environment | mode, cwd=folder,
                       check=True)

    gtm(
        "mumps",
        "-run",
        "GDE",
        input=b"change -segment DEFAULT -block_size=4096\n"
        b"change -region DEFAULT -key_size=1019 -record_size=1048576\nexit\n",
    )
    gtm("mupip", "create")
    return gtm


def awkward_nodes(seed, count):
    """Lines in no order, with every byte, and subscripts at the edges of what is a number."""
    generator = random.Random(seed)

    def literal(longest):
        digits = "".join(generator.choices("0159", k=generator.choice([1, 2, 3, 18, 19])))
        zeros = "0" * generator.choice([0, 0, 0, 1, 28, 29, 41, 42, 43, 44, 45, 46])
        sign = generator.choice(["", "-"])
        codes = ",".join(map(str, generator.randbytes(generator.randint(1, longest))))
        return generator.choice(
            [
                f'"{sign}{digits}{zeros}"',
                f'"{sign}.{zeros}{digits}"',
                f'"{sign}1.{digits}"',
                f"$C({codes})",
                '"a""b, $C(1)_"',
                str(generator.randrange(5)),
            ]
        )

    lines = [
        f"^{generator.choice(['%z', 'A', 'AB', 'a1'])}"
        f"({','.join(literal(4) for _ in range(generator.randint(1, 3)))})={literal(40)}"
        for _ in range(count)
    ]
    lines += [
        '^A=""',
        "^A(1)=" + "_".join(["$C(0,9,255)"] * 200),
        "^A(2)=007",
        "^A(0.5)=1234567890123456789012",
    ]
    return "\n".join(["Some other exporter", "1-JAN-2020 00:00:00 ZWR", *lines, ""]).encode()


def body(extract):
    return extract.split(b"\n")[2:]


def extract_into(file, cluster, *options, prefix=()):
    return subprocess.run([*prefix, LARCH, "extract", *options], stdout=file, env=cluster.environment())


def test_our_extract_is_gtms_line_for_line(run, gtm, folder):
    (folder / "in.zwr").write_bytes(awkward_nodes(1, 5000))
    run("load", folder / "in.zwr")
    gtm("mupip", "load", "in.zwr")
    gtm("mupip", "extract", "-format=zwr", "out.zwr")
    assert body(run("extract").stdout) == body((folder / "out.zwr").read_bytes())


def test_gtm_loads_our_extract(run, gtm, folder):
    run("load", "-", input=awkward_nodes(2, 2000))
    # mupip stops at a line of over a megabyte, even in an extract of its own.
    run("set", "^Long", "--stdin", input=random.Random(0).randbytes(300000))
    ours = run("extract").stdout
    (folder / "ours.zwr").write_bytes(ours)
    gtm("mupip", "load", "ours.zwr")
    gtm("mupip", "extract", "-format=zwr", "out.zwr")
    assert body((folder / "out.zwr").read_bytes()) == body(ours)


def test_every_byte_comes_back_from_gtm_in_utf8_mode(run, gtm, folder):
    run("load", "-", input=awkward_nodes(3, 2000))
    run("set", '^Fee("Kraków")', "9 € \u00ad\u0085\u2028\uffff\U0001f600")
    before = run("extract").stdout
    (folder / "ours.zwr").write_bytes(run("extract", "--charset", "utf-8").stdout)
    gtm("mupip", "load", "ours.zwr", utf8=True)
    gtm("mupip", "extract", "-format=zwr", "out.zwr", utf8=True)
    assert '^Fee("Kraków")="9 € '.encode() in (folder / "out.zwr").read_bytes()
    run("shell", input=b"kill ^%z,^A,^AB,^a1,^Fee")
    run("load", folder / "out.zwr")
    assert body(run("extract").stdout) == body(before)


def utf8_extracts(run, gtm, folder):
    """Ours, and MUPIP's of the same nodes."""
    ours = run("extract", "--charset", "UTF-8").stdout
    (folder / "ours.zwr").write_bytes(ours)
    gtm("mupip", "load", "ours.zwr", utf8=True)
    gtm("mupip", "extract", "-format=zwr", "out.zwr", utf8=True)
    return body(ours), body((folder / "out.zwr").read_bytes())


def test_in_utf8_mode_our_extract_is_gtms_too(run, gtm, folder):
    every = [chr(code) for code in range(0x110000) if unicodedata.category(chr(code)) not in ("Cn", "Cs")]
    texts = ["".join(every[at:at + 300]).encode() for at in range(0, len(every), 300)]
    texts += [b"\x01\xc8\xff\r\n\xed\xa0\x80\x85" + "\x85\uffff\ufdd0\t".encode(),
              b"\xff" * 300 + b"\0" * 300, b"\xff\0\0" * 600, b"\xff" * 256 + b"\0" * 256]
    lines = (f"^A({number},$C(9))=$C({','.join(map(str, text))})\n" for number, text in enumerate(texts))
    run("load", "--charset", "M", "-", input="".join(lines).encode())
    ours, theirs = utf8_extracts(run, gtm, folder)
    assert ours == theirs


@known_issue("MUPIP escapes the code points that its ICU doesn't know, and Larch doesn't")
def test_so_is_one_of_a_code_point_that_unicode_has_not_assigned(run, gtm, folder):
    run("set", "^A", "\u0378")
    ours, theirs = utf8_extracts(run, gtm, folder)
    promised(ours == theirs)


def test_options_say_what_a_file_with_no_header_does_not(run):
    note, due = b'^A="co"_$C(173)_"op"\n', b"^B\n2021-02-09\n"
    assert b"--charset" in run("load", "-", input=note, status=1).stderr
    assert b"--no-header" in run("load", "-", input=due, status=1).stderr
    assert body(run("extract").stdout) == [b""]
    run("load", "--charset", "UTF-8", "-", input=note)
    run("load", "--no-header", "-", input=due)
    assert body(run("extract").stdout) == ['^A="co\u00adop"'.encode(), b'^B="2021-02-09"', b""]


def test_gtms_go_extract_loads_with_either_line_end(run, gtm, folder):
    gtm("mumps", "-run", "%XCMD", 'set ^G="",^G(1,"a""b")="^x=1 ",^G($char(9),-.5)=$char(1,255),^H(1)=""')
    gtm("mupip", "extract", "-format=go", "out.go")
    gtm("mupip", "extract", "-format=zwr", "out.zwr")
    for line_end in [b"\n", b"\r\n"]:
        run("shell", input=b"kill ^G,^H")
        run("load", "-", input=(folder / "out.go").read_bytes().replace(b"\n", line_end))
        assert body(run("extract").stdout) == body((folder / "out.zwr").read_bytes())


@pytest.mark.sanitized
@pytest.mark.parametrize("offline", [False, True])
@pytest.mark.parametrize("form, code, cause", [
    ("go", 'set ^ALG(9)=1,^N(1)="a"_$c(10)_"^ALG(9)"_$c(10)_"b"', "out of order"),
    ("zwr", 'if $$set^%GBLDEF("^BED",1,0) set ^BED(2)=1,^BED(10)=1', "number in quotes")])
def test_an_extract_that_would_load_wrongly_is_refused(shared, gtm, folder, offline, form, code, cause):
    gtm("mumps", "-run", "%XCMD", code)
    gtm("mupip", "extract", f"-format={form}", "site")
    options = ["--to", folder / "moved"] if offline else []
    done = larch("load", *options, folder / "site", env=shared.environment(), check=False)
    assert done.returncode == 1 and cause in done.stderr


@pytest.mark.parametrize("offline", [False, True])
def test_a_global_in_another_order_is_named(shared, folder, offline):
    (folder / "site").write_text('label\n05-JAN-2027  10:52:00 ZWR\n^B("a")=1\n^B("B")=2\n^A(1)=3\n')
    options = ["--to", folder / "moved"] if offline else []
    warnings = larch("load", *options, folder / "site", env=shared.environment()).stderr
    assert re.findall(r"(\S+) is not in Larch's order", warnings) == ["^B"]


@known_issue("a line of a GO value may pass for a reference")
def test_a_line_of_a_go_value_that_sorts_between_its_neighbours_is_no_node(shared, gtm, folder):
    gtm("mumps", "-run", "%XCMD", 'set ^N(1)="a"_$c(10)_"^N(2)"_$c(10)_"b",^N(3)=1')
    gtm("mupip", "extract", "-format=go", "site")
    promised(larch("load", folder / "site", env=shared.environment(), check=False).returncode == 1)


@known_issue("an extract has no sign of triggers")
def test_a_load_says_that_the_sites_triggers_are_left_behind(shared, gtm, folder):
    (folder / "index.trg").write_text('+^PAT(id=:) -commands=S -xecute="set ^IDX(id)=1"\n')
    gtm("mumps", "-run", "%XCMD", "set ^PAT(1)=1")
    gtm("mupip", "trigger", "-triggerfile=index.trg")
    gtm("mupip", "extract", "-format=zwr", "site")
    promised("trigger" in larch("load", folder / "site", env=shared.environment(), check=False).stderr)


def test_an_extract_of_nothing_loads(run):
    """YottaDB refused a header with no records after it."""
    for extract in [b"Another tool's export\n2020-02-02 10:00:00 ZWR\n", run("extract", "^Nothing").stdout]:
        assert run("load", "-", input=extract).stdout == b"-: loaded 0 nodes\n"


@pytest.mark.sanitized
def test_a_bad_line_leaves_exactly_the_nodes_before_it(run, folder):
    lines = [b'^A(%d)="v"' % number for number in range(30000)]
    (folder / "bad.zwr").write_bytes(
        b"\n".join([b"x", b"ZWR", *lines[:25000], b'^B("secret"=1', *lines[25000:]])
    )
    (folder / "next.zwr").write_bytes(b"^C=1\n")
    message = run("load", folder / "bad.zwr", folder / "next.zwr", status=1).stderr.decode()
    assert (
        "bad.zwr: line 25003: expected ',' or ')' at column 12. Loaded the 25000 nodes before it" in message
    )
    assert body(run("extract").stdout) == [*lines[:25000], b""]


def load(cluster, text, *options):
    return larch("load", *options, "-", input=text, env=cluster.environment(), check=False)


@pytest.mark.parametrize("options, length", [(["--missing-only"], 1), ([], 17 << 20)])
def test_the_nodes_that_were_read_ahead_of_a_bad_line_are_stored(shared, options, length):
    done = load(shared, f'label\nZWR\n^A(1)=1\n^A(2)="{"x" * length}\n', *options)
    assert done.returncode == 1 and "line 4" in done.stderr
    assert shared.client("data", "^A(1)") == "1"


def test_an_extract_that_is_cut_at_a_lines_end_is_refused(shared):
    shared.client("shell", input="set ^A(1)=1,^A(2)=2,^A(3)=3\n")
    lines = (shared.client("extract") + "\n").splitlines(keepends=True)
    assert load(shared, "".join(lines)).returncode == 0
    done = load(shared, "".join(lines[:-1]))
    assert done.returncode == 1 and "counts 3 nodes, and it has 2" in done.stderr


@pytest.mark.parametrize("mode", ["r+b", "ab"])
def test_a_file_gets_what_a_pipe_does_and_keeps_what_is_around_it(run, shared, folder, mode):
    run("load", "-", input=b"".join(b'^A(%d)="v"\n' % number for number in range(40000)))
    (folder / "out").write_bytes(b"before\n")
    with open(folder / "out", mode, buffering=0) as file:
        file.seek(0, os.SEEK_END)
        assert extract_into(file, shared).returncode == 0
        file.write(b"after")
    before, label, date, *nodes, after = (folder / "out").read_bytes().split(b"\n")
    assert (before, after) == (b"before", b"after")
    assert re.fullmatch(rb"Larch extract of 40000 nodes at \S+", label)
    assert re.fullmatch(rb"\S+  \S+ +ZWR", date)
    assert [*nodes, b""] == body(run("extract").stdout)


@pytest.mark.parametrize("charset", ["M", "UTF-8"])
def test_an_extract_into_a_file_loads_here_and_in_gtm(run, shared, gtm, folder, charset):
    run("load", "-", input=awkward_nodes(4, 200))
    before = run("extract").stdout
    with open(folder / "ours.zwr", "wb") as file:
        assert extract_into(file, shared, "--charset", charset).returncode == 0
    gtm("mupip", "load", "ours.zwr", utf8=charset != "M")
    gtm("mupip", "extract", "-format=zwr", "out.zwr")
    assert body((folder / "out.zwr").read_bytes()) == body(before)
    run("shell", input=b"kill ^%z,^A,^AB,^a1")
    run("load", folder / "ours.zwr")
    assert body(run("extract").stdout) == body(before)


def test_a_file_whose_extract_never_finished_is_refused(run, shared, folder):
    run("load", "-", input=b"^A(1)=1\n^A(2)=2\n^B=" + b"1" * 2000)
    with open(folder / "cut.zwr", "wb") as file:
        assert extract_into(file, shared, prefix=["prlimit", "--fsize=1000", "--core=0"]).returncode != 0
    whole_lines = (folder / "cut.zwr").read_bytes().partition(b"^B")[0]
    assert re.search(b"cut short.* and it has 2", run("load", "-", input=whole_lines, status=1).stderr)


def test_a_misspelt_file_name_loads_nothing(run, folder):
    (folder / "good.zwr").write_bytes(b"^C=1\n")
    assert b"absent.zwr" in run("load", folder / "good.zwr", folder / "absent.zwr", status=2).stderr
    assert run("data", "^C").stdout == b"0\n"


def test_an_extract_lists_each_node_once_in_order(run):
    run("load", "-", input=b"^A(1)=1\n^A(1,2)=2\n^A(2)=3\n^B=4\n")
    assert body(run("extract", "^B", "^A(1,2)", "^A(1)", "^B").stdout) == [
        b'^A(1)="1"',
        b'^A(1,2)="2"',
        b'^B="4"',
        b"",
    ]


def test_an_extract_shows_one_instant_across_references(run, shared):
    run(
        "load",
        "--gentle",
        "-",
        input=b"".join(b'^A(%d)="%s"\n' % (number, b"v" * 100) for number in range(20000)) + b"^B=1",
    )
    before = run("extract", "^A", "^B").stdout
    with subprocess.Popen(
        [LARCH, "extract", "^A", "^B"], stdout=subprocess.PIPE, env=shared.environment()
    ) as slow:
        start = slow.stdout.readline()  # It now stalls on the pipe, far from the end.
        run("shell", input=b"kill ^A set ^B=2")
        assert body(start + slow.stdout.read()) == body(before)
    assert slow.returncode == 0


def test_a_full_disk_fails_the_extract(shared):
    with open("/dev/full", "wb") as full:
        done = subprocess.run(
            [LARCH, "extract"], stdout=full, stderr=subprocess.PIPE, env=shared.environment()
        )
    assert done.returncode == 1 and b"No space left" in done.stderr


def test_progress_shows_only_on_a_terminal(run, shared):
    assert run("load", "-", input=b"^A=1").stderr == b""
    screen, terminal = os.openpty()
    subprocess.run([LARCH, "load", "-"], input=b"^A=1", stderr=terminal, env=shared.environment(), check=True)
    os.close(terminal)
    assert b"1 nodes" in os.read(screen, 1000)
    os.close(screen)


def test_a_load_carries_on_through_a_leader_crash(cluster):
    lines = [b'^A(%d)="%d"\n' % (number, number) for number in range(100000)]
    with subprocess.Popen(
        [LARCH, "load", "-", "--timeout", "60"], stdin=subprocess.PIPE, env=cluster.environment()
    ) as load:
        crash = threading.Thread(target=cluster.leader().kill)
        load.stdin.writelines(lines[:50000])
        crash.start()
        load.stdin.writelines(lines[50000:])
    crash.join()
    assert load.returncode == 0
    assert cluster.client("extract").encode().split(b"\n", 2)[2] + b"\n" == b"".join(lines)
