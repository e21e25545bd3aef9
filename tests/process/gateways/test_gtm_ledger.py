"""A process finds out where runs save nothing, and keeps no more memory for them as it grows older."""

import re
import time
from pathlib import Path

import pytest

from gtm_runs import outcomes, with_runs


def test_lone_writes_are_awaited_until_a_longer_stretch_comes(make_directory):
    gtm = with_runs(make_directory)
    m = gtm.mumps()
    m.run("for i=1:1:50 set ^A(i)=i hang 0")
    lone = outcomes(gtm)
    assert lone["awaited"] > 30
    m.run("for i=51:1:500 set ^A(i)=i")
    assert outcomes(gtm)["awaited"] - lone["awaited"] <= 2
    other = make_directory(agent=1).mumps()
    assert other.run('set n=0 xecute "for i=1:1:500 set n=n+^A(i)" write n') == "125250"


def test_lone_writes_among_longer_stretches_pause_nothing(make_directory):
    gtm = with_runs(make_directory)
    gtm.mumps().run('for i=1:1:60 xecute "for j=0:1:i#4=0*30 set ^A(j)=i" hang 0')
    assert outcomes(gtm)["awaited"] <= 1


def test_a_large_heap_is_saved_only_once_that_pays(make_directory):
    gtm = with_runs(make_directory)
    m = gtm.mumps()
    m.run("for i=1:1:60000 set v(i)=$justify(i,1000)")
    m.run("for i=1:1:20 set ^A=i hang 0")
    assert outcomes(gtm)["applied"] == 0
    m.run("for i=1:1:3000 set ^A(i)=i")
    assert outcomes(gtm)["awaited"] < 200


def kilobytes(m):
    """Its own memory and its saved image, once it has waited for input."""
    time.sleep(1.1)
    m.run("")
    m.run("")
    process = Path(f"/proc/{m.process.pid}")
    image, = (file for file in process.glob("fd/*") if "larch-image" in str(file.readlink()))
    own = int(re.findall(r"RssAnon:\s+(\d+)", (process / "status").read_text())[0])
    return own + image.stat().st_blocks // 2


@pytest.mark.parametrize("way", ["", "compared"], ids=["quickest", "compared"])
def test_a_heap_that_has_been_rewritten_is_not_kept_twice_and_still_rewinds(make_directory, way):
    m = with_runs(make_directory, larch_gtm_image=way, LARCH_DRILL="rewinds=1,ways=end").mumps()
    m.run('xecute "for i=1:1:30000 set v(i)=$justify(i,1000)" view "STP_GCOL" set ^A=$data(^A)')
    before = kilobytes(m)
    m.run('set ^A=1 kill v(1),v(2) view "STP_GCOL"')
    m.run('kill v(3) view "STP_GCOL"')
    assert kilobytes(m) < 1.2 * before
    m.run('set ^A=2,v(4)=v(4)+1 view "STP_GCOL"')
    assert m.run('set n=0 xecute "for i=5:1:30000 set n=n+(v(i)=$justify(i,1000))" write n,v(4)') == "299961"


def test_runs_with_ever_new_names_leave_nothing_behind(make_directory):
    m = make_directory().mumps()
    work = ('for i=1:1:400 tstart () xecute "for j=1:1:25 set k=$justify($increment(n),100) lock +^A(k) '
            'set ^A(k)=$horolog,^TMP($job,k)=^A(k) kill ^A(k),^TMP($job,k) lock -^A(k)" tcommit  hang 0')
    m.run(work)
    before = kilobytes(m)
    m.run(work)
    m.run(work)
    assert m.run("write n") == "30000"
    assert kilobytes(m) < before + 500
