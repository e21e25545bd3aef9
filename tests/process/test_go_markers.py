"""Lines of a GO file that may be an exporter's end marker, or the last line of a value."""

from cluster import larch


def test_a_starred_line_within_a_global_is_not_dropped_in_silence(folder):
    done = larch("load", "--to", folder / "backups", "--no-header", "-", check=False,
                 input="^NOTE(1)\nreport\n*** END ***\n^NOTE(2)\nx\n")
    assert done.returncode != 0
    assert "follows this value" in done.stderr
