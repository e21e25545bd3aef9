"""Lines of a GO file that may be an exporter's end marker, or the last line of a value."""

from cluster import larch


def test_a_load_that_stops_says_that_it_has_left_the_later_files(cluster, folder):
    (folder / "notes.go").write_text("^NOTE(1)\nreport\n*\n^NOTE(2)\nx\n")
    said = [larch("load", *[folder / "notes.go"] * count, "--no-header", env=cluster.environment(),
                  check=False).stderr for count in (1, 2)]
    assert ["files after it were not read" in words for words in said] == [False, True]


def test_a_starred_line_within_a_global_is_not_dropped_in_silence(folder):
    done = larch("load", "--to", folder / "backups", "--no-header", "-", check=False,
                 input="^NOTE(1)\nreport\n*** END ***\n^NOTE(2)\nx\n")
    assert done.returncode != 0
    assert "follows this value" in done.stderr
