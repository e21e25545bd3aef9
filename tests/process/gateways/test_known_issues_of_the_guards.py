"""What the guards and `gtm-check` still get wrong."""

import pytest

from cluster import larch
from known_issues import known_issue, promised


@known_issue("MERGE doesn't see a transaction's timeout")
def test_zmaxtptime_ends_a_transaction_in_a_merge(gtm):
    m = gtm.mumps()
    m.run("for i=1:1:30000 set a(i)=i")
    busy = "merge " + ",".join(["b=a"] * 1500) + " tcommit"
    said = m.run(f"set $zmaxtptime=1 tstart () set ^TMP(1)=1 {busy}")
    promised("TPTIMEOUT" in said, said)


@known_issue("gtm-check doesn't read every string that holds code")
@pytest.mark.parametrize("line", ['set $ztim="5:trollback"', 'set $ztimeout=n_":"_"trollback:$tlevel"',
                                  'xecute $select(a:"tstart",1:"")', 'set $zstep="trollback"'])
def test_gtm_check_reads_the_code_in_a_string(folder, line):
    (folder / "x.m").write_text(f"x {line}\n")
    status = larch("gtm-check", folder / "x.m", check=False).returncode
    assert status in (0, 4)
    promised(status == 4)
