import gzip

from cluster import larch


def test_findings_are_listed_by_file_and_line_and_set_the_exit_code(folder):
    (folder / "billing").mkdir()
    (folder / "billing" / "PAY.m").write_text("PAY ; Pays.\n ztrigger ^A\n set ^A=1\n ztr ^B\n")
    (folder / "SHOW.m").write_text("SHOW write ^A,!\n")
    (folder / "notes.txt").write_text(" ztrigger\n")
    done = larch("gtm-check", folder, check=False)
    assert done.returncode == 4
    lines = done.stdout.splitlines()
    assert lines[:2] == [f"{folder}/billing/PAY.m:2:2: trigger: ZTRIGGER",
                         f"{folder}/billing/PAY.m:4:2: trigger: ZTRIGGER"]
    assert lines[3].startswith("trigger (2): ") and lines[4].startswith("1 of 2 routines")
    assert larch("gtm-check", folder / "SHOW.m").stdout.startswith("0 of 1 routines")


def test_what_cannot_be_read_as_m_never_passes(folder):
    assert "holds no .m file" in larch("gtm-check", folder, check=False).stderr
    for contents in [gzip.compress(b" ztrigger\n"), " ztrigger\n".encode("utf-16"), b"A ;\r ztrigger\r"]:
        (folder / "A.m").write_bytes(contents)
        done = larch("gtm-check", folder, check=False)
        assert done.returncode == 1 and "A.m" in done.stderr
