"""A running GT.M site moves in: a load of its backup, then its journals, and then a comparison."""

import datetime
import glob
import json
import os
import shutil
import struct
import subprocess
import time

import pytest

from cluster import LARCH, larch, wait_for
from gtm import DRIVER, Mumps

REGIONS = """\
change -region DEFAULT -key_size=1019 -record_size=1048576 -null_subscripts=always -stdnullcoll
change -segment DEFAULT -block_size=4096 -file=near.dat
add -segment FAR -block_size=4096 -file=far.dat
add -region FAR -dynamic=FAR -key_size=1019 -record_size=1048576 -stdnullcoll
add -name FAR -region=FAR
add -name SPAN(10:20) -region=FAR
exit
"""
FAR_ALONE = "setgd -file=far.gld\nchange -segment DEFAULT -file=far.dat\nexit\n"
RUN_INPUT = "for  read line quit:$zeof  xecute line"


class Site:
    """Plain GT.M, with two journaled regions."""

    def __init__(self, folder):
        self.folder = folder
        self.processes = []
        self.journals = [folder / "near.mjl", folder / "far.mjl"]
        folder.mkdir()
        engine = os.environ.get("gtm_dist") or glob.glob("/usr/lib/*/fis-gtm/V*")[0]
        self.environment = {"gtm_dist": engine, "gtmgbldir": "site.gld", "gtm_tmp": str(folder),
                            "gtmroutines": f". {engine}/libgtmutil.so"}
        (folder / "driver.m").write_text(DRIVER)
        shutil.copy(os.path.dirname(__file__) + "/routines/mover.m", folder)
        self.tool("mumps", "driver.m", "mover.m")
        self.tool("mumps", "-run", "GDE", input=REGIONS)
        self.tool("mupip", "create")
        self.set_journals("enable,on,before")
        self.since = now()

    def tool(self, name, *arguments, **options):
        return subprocess.run([f"{self.environment['gtm_dist']}/{name}", *arguments], env=self.environment,
                              cwd=self.folder, check=True, capture_output=True, text=True, **options)

    def set_journals(self, state):
        self.tool("mupip", "set", f"-journal={state}", "-region", "*")

    def mumps(self):
        self.processes.append(Mumps(self.environment, self.folder))
        return self.processes[-1]

    def run(self, code):
        process = self.mumps()
        assert process.run(code) == ""
        process.halt()

    def extract(self, name):
        self.tool("mupip", "extract", "-format=zwr", name)
        return self.folder / name

    def archive_old_journals(self):
        for old in self.folder.glob("*.mjl_*"):
            old.rename(old.with_name("archived-" + old.name))

    def extract_backup(self, name):
        """Returns the extract, and the journals that end at the backup's instant."""
        copy = self.folder / name
        copy.mkdir()
        said = self.tool("mupip", "backup", "-online", "*", name).stderr
        shutil.copy(self.folder / "site.gld", copy)
        subprocess.run([f"{self.environment['gtm_dist']}/mupip", "extract", "-format=zwr", "all.zwr"],
                       env=self.environment, cwd=copy, check=True, capture_output=True)
        renamed = [line.split()[-1] for line in said.splitlines() if "-FILERENAME" in line[:20]]
        return copy / "all.zwr", renamed


def now():
    return datetime.datetime.now(datetime.timezone.utc).strftime("%FT%TZ")


@pytest.fixture
def site(folder):
    made = Site(folder / "site")
    yield made
    for process in made.processes:
        process.end()


@pytest.fixture
def start_following(cluster, site):
    started = []

    def start(*options):
        started.append(subprocess.Popen(
            [LARCH, "gtm-follow", "--since", site.since, *options, *site.journals], env=cluster.environment(),
            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True))
        return started[-1]

    yield start
    for follower in started:
        follower.kill()
        follower.communicate()


def follow(cluster, site, *options, journals=None, until="--to-end"):
    return larch("gtm-follow", until, "--since", site.since, *options, *(journals or site.journals),
                 env=cluster.environment(), check=False)


def await_progress(cluster, follower, since=None):
    """An idle site has only one position, which may be stored already. So give `since` then."""
    def position():
        assert follower.poll() is None, follower.stdout.read()
        return cluster.client("get", "--default", "", "^%larchFollow")
    before = position() if since is None else since
    wait_for(lambda: position() != before)


def load_a_backup(cluster, site):
    time.sleep(1.1)  # Journals are dated in seconds.
    site.since = now()
    cluster.client("load", site.extract_backup("first")[0])


def check_moves_in_whole(cluster, site, *options):
    result = follow(cluster, site, *options)
    assert result.returncode == 0, result.stderr
    assert cluster.client("compare", site.extract("whole.zwr")).startswith("the same")


def check_transfers_are_whole(cluster):
    lines = cluster.client("extract", "^ACCT", '^FAR("sum")').splitlines()[2:]
    *accounts, total = (int(line.split("=")[1].strip('"')) for line in lines)
    assert len(accounts) == 50 and sum(accounts) == total


def test_a_site_under_load_moves_in_though_its_follower_and_the_leader_die(cluster, site, start_following):
    site.run("do setup^mover")
    workers = [site.mumps() for _ in range(3)]
    for worker in workers:
        worker.start("do work^mover")
    time.sleep(1.1)  # So that the journals have updates from before that time.
    site.since = now()
    cluster.client("load", site.extract_backup("first")[0])

    extract, closed = site.extract_backup("second")
    assert larch("compare", extract, env=cluster.environment(), check=False).returncode == 4
    assert follow(cluster, site, journals=closed, until="--to-backup").returncode == 0
    assert cluster.client("compare", extract).startswith("the same")

    for turn in range(6):
        follower = start_following()
        await_progress(cluster, follower)
        site.set_journals("on,before")
        if turn == 2:
            cluster.leader().restart()
        for _ in range(3):
            await_progress(cluster, follower)
            check_transfers_are_whole(cluster)
        follower.kill()
        site.set_journals("on,before")
        time.sleep(0.5)

    follower = start_following("--to-end")
    site.run("set ^STOP=1")
    for worker in workers:
        assert worker.result() == ""
        assert follower.poll() is None
        worker.halt()
    assert follower.wait(120) == 0, follower.stdout.read()
    extract = site.extract("last.zwr")
    assert cluster.client("compare", extract).startswith("the same")
    ours = larch("extract", env=cluster.environment(), encoding="latin-1").stdout.split("\n")
    assert ours[3:] == extract.read_text("latin-1").split("\n")[2:]


def test_triggers_spanning_globals_and_a_huge_transaction_arrive(cluster, site):
    (site.folder / "triggers").write_text('+^A(n=:) -commands=set -xecute="set ^FAR(n)=$ztvalue+1"\n')
    site.tool("mupip", "trigger", "-triggerfile=triggers")
    site.run('set $ztwormhole="w",^A(1)=5 for n=1:1:30 set ^SPAN(n)=n')
    site.run("kill ^SPAN for n=5:5:25 set ^SPAN(n)=-n")
    site.run('set ^A=$justify("",1048576) kill ^A("")')
    site.run('tstart () xecute "for n=1:1:270000 set ^HUGE(n#1000)=n" tcommit')
    assert "every journal has ended" in follow(cluster, site, "--drop-triggers", "A#1").stdout
    assert cluster.client("get", "^FAR(1)") == "6"
    assert cluster.client("compare", site.extract("all.zwr")) == "the same: 1008 nodes in 4 globals"


def test_a_site_goes_back_with_what_it_wrote_after_the_switch(cluster, site, gtm):
    site.run("do setup^mover")
    assert follow(cluster, site).returncode == 0
    position = json.loads(cluster.client("changes", "--after", "now", "--progress"))["position"]
    shutil.copy(site.folder / "mover.m", gtm.folder)
    program = gtm.mumps()
    assert program.run("for turn=1:1:300 do transfer^mover,other^mover") == ""
    assert program.run('set bytes="" for n=1:1:70000 set bytes=bytes_$char($random(256))') == ""
    assert program.run('set ^NOTE($extract(bytes,1,900))=bytes,^NOTE="007",^NOTE(1)=""') == ""
    assert program.run('set odd="" for n=1:1:500 set odd=odd_$char(255,34)') == ""
    assert program.run("set ^NOTE(odd)=odd") == ""
    program.halt()
    script = larch("changes", "--after", position, "--as-m", env=cluster.environment()).stdout
    site.tool("mumps", "-run", "%XCMD", RUN_INPUT, input=script)
    assert cluster.client("compare", site.extract("all.zwr")).startswith("the same")


def test_the_way_back_does_not_run_on_larch(cluster, gtm):
    cluster.client("set", "^A", "old")
    script = larch("changes", "--as-m", env=cluster.environment()).stdout
    cluster.client("set", "^A", "new")
    result = subprocess.run([f"{gtm.environment['gtm_dist']}/mumps", "-run", "%XCMD", RUN_INPUT],
                            input=script, env=gtm.environment, cwd=gtm.folder, capture_output=True, text=True)
    assert result.returncode == 1 and "without larch gtm-env" in result.stdout
    assert cluster.client("get", "^A") == "new"


def test_the_end_waits_for_a_process_that_has_been_idle_since_the_backup(cluster, site, start_following):
    idle = site.mumps()
    assert idle.run("set ^FAR(1)=1") == ""
    site.extract_backup("first")
    follower = start_following("--to-end")
    assert any("far.dat is in use" in line for line in follower.stdout)
    assert "far.dat is in use" in follower.stdout.readline()
    assert idle.run("set ^FAR(2)=2") == ""
    idle.halt()
    assert follower.wait(60) == 0
    assert cluster.client("get", "^FAR(2)") == "2"

    (site.folder / "far.dat").unlink()
    assert "can't tell whether the site has stopped" in follow(cluster, site).stderr


def test_a_start_that_would_miss_updates_is_refused(cluster, site):
    site.run("set ^A(1)=1 hang 1")
    in_time = now()
    extract, _ = site.extract_backup("first")
    site.run("set ^A(2)=2 hang 1")
    site.set_journals("on,before")
    site.since = in_time
    assert "the cluster is empty" in follow(cluster, site).stderr
    cluster.client("load", extract)
    site.since = now()
    assert "after its last backup" in follow(cluster, site).stderr
    site.since = in_time
    assert follow(cluster, site).returncode == 0
    assert cluster.client("compare", site.extract("all.zwr")).startswith("the same")


def test_compare_names_each_global_that_differs(cluster, folder):
    cluster.client("load", "-", input='^A(1)="x"\n^A(2)="y"\n^B="1"\n^C="1"\n^TMP="1"\n')
    (folder / "one.zwr").write_text('^C="1"\n^A(2)="x"\n')
    result = larch("compare", "--except", "TMP,^X", folder / "one.zwr", "-", input='^A(1)="y"\n^D="1"\n',
                   env=cluster.environment(), check=False)
    assert (result.returncode, result.stdout.splitlines()) == (4, [
        "^A differs: 2 nodes in the files, and 2 in the cluster",
        "^B differs: 0 nodes in the files, and 1 in the cluster",
        "^D differs: 1 nodes in the files, and 0 in the cluster"])


def test_compare_counts_only_the_last_line_of_a_node(cluster, folder):
    files = [folder / "first.zwr", folder / "corrections.zwr"]
    files[0].write_text("^A(1)=1\n^A(2)=2\n^B=1\n^B=2\n")
    files[1].write_text("^A(2)=3\n")
    cluster.client("load", *files)
    assert cluster.client("compare", *files) == "the same: 3 nodes in 2 globals"
    result = larch("compare", *reversed(files), env=cluster.environment(), check=False)
    assert result.stdout == "^A differs: 2 nodes in the files, and 2 in the cluster\n"


def test_mupip_loads_an_extract_of_a_backup_unless_larch_has_named_a_line_too_long(site, folder):
    larch("load", "--to", folder / "backups", "-", input="^A=1\n^B(7)=\"" + "a\x01" * 200_000 + '"\n')
    short = larch("extract", "^A", "--from", folder / "backups")
    (site.folder / "short.zwr").write_text(short.stdout)
    site.tool("mupip", "load", "short.zwr")
    site.run("write:^A'=1 1")
    assert short.stderr == ""
    assert "^B(7) is over 1 MiB" in larch("extract", "--from", folder / "backups").stderr


def test_a_gap_in_the_journals_is_refused(cluster, site, start_following):
    site.run("set ^A(1)=1")
    follower = start_following()
    wait_for(lambda: cluster.client("data", "^A(1)") == "1")
    site.set_journals("off")
    site.run("set ^A(2)=2")
    site.set_journals("on,before")
    site.run("set ^A(3)=3")
    assert follower.wait(60) == 1 and "the journals lack" in follower.stdout.read()
    assert "the journals lack the one last followed" in follow(cluster, site).stderr
    cluster.client("kill", "^%larchFollow")
    assert "the journals lack the updates since" in follow(cluster, site).stderr
    assert cluster.client("data", "^A(3)") == "0"


@pytest.mark.parametrize("state", ["off", "on,before,filename=other.mjl"])
def test_a_journal_that_the_site_has_left_is_not_taken_for_the_end(cluster, site, state):
    site.run("set ^FAR(1)=1")
    site.tool("mupip", "set", f"-journal={state}", "-region", "FAR")
    site.run("set ^FAR(2)=2")
    if state != "off":
        (site.folder / "far.dat").rename(site.folder / "hidden")  # The journal alone shows it.
    assert "far.mjl: the site no longer writes to it" in follow(cluster, site).stderr
    if state != "off":
        (site.folder / "hidden").rename(site.folder / "far.dat")
        assert follow(cluster, site, journals=[site.journals[0], site.folder / "other.mjl"]).returncode == 0
        assert cluster.client("get", "^FAR(2)") == "2"


def test_a_recovery_that_undid_what_was_followed_is_refused(cluster, site):
    site.run("set ^A(1)=1")
    moment = time.strftime('"%d-%b-%Y %H:%M:%S"')
    site.run("hang 1.1 set ^A(2)=2")
    assert follow(cluster, site).returncode == 0
    site.tool("mupip", "journal", "-recover", "-backward", f"-since={moment}", f"-before={moment}", "*")
    site.run("set ^A(3)=3 write:$data(^A(2)) 1")
    assert "a recovery has undone" in follow(cluster, site).stderr


def crc32c(data):
    """Without its last inversion, as GT.M has it."""
    value = 0xffffffff
    for byte in data:
        value ^= byte
        for _ in range(8):
            value = value >> 1 ^ 0x82f63b78 * (value & 1)
    return value


def test_what_killed_processes_leave_in_a_journal_is_passed(cluster, site, start_following):
    """Real kills leave these too seldom: an end in the middle, and padding over a commit that had begun."""
    site.run("set ^A(1)=1 tstart () set ^A(2)=2 tcommit")
    site.run("set ^A(3)=3")
    journal = bytearray(site.journals[0].read_bytes())
    first, start = {}, 65536
    while size := struct.unpack_from("I", journal, start)[0] >> 8:
        first.setdefault(journal[start], (start, start + size))
        start += size
    (farewell, after), (part, commit), (_, end) = first[2], first[15], first[17]
    journal[farewell] = 12
    journal[farewell + 12:farewell + 16] = b"\xff" * 4
    checksum = crc32c(journal[farewell:after] + struct.pack("I", farewell) + journal[316:320])
    struct.pack_into("I", journal, farewell + 12, checksum)

    so_far = journal[:commit]
    struct.pack_into("4I", so_far, 240, 65536, 0, 0, 1)  # Its header says that it is open.
    site.journals[0].write_bytes(so_far)
    follower = start_following("--to-end")
    wait_for(lambda: cluster.client("data", "^A(1)") == "1")
    struct.pack_into("I", journal, part, end - part << 8 | 18)
    struct.pack_into("I", journal, end - 4, end - part | 0xeb << 24)
    with site.journals[0].open("r+b") as file:
        os.pwrite(file.fileno(), journal[part:], part)
        os.pwrite(file.fileno(), journal[:512], 0)
    assert follower.wait(60) == 0, follower.stdout.read()
    assert cluster.client("extract", "^A").splitlines()[2:] == ['^A(1)="1"', '^A(3)="3"']


def test_mistakes_are_named_and_change_nothing(cluster, site):
    site.run('set ^A(1)=1,^TMP("")=1,^A(2)=2')
    assert "is no journal" in follow(cluster, site, journals=[site.folder / "near.dat"]).stderr
    assert "only one journal of each" in follow(cluster, site, journals=site.journals * 2).stderr
    assert 'global "TMP"' in follow(cluster, site).stderr
    damaged = bytearray(site.journals[0].read_bytes())
    damaged[damaged.index(b"A\0\xbf\x11", 65536)] ^= 2
    (site.folder / "damaged.mjl").write_bytes(damaged)
    assert "damaged" in follow(cluster, site, journals=[site.folder / "damaged.mjl"]).stderr.split(": ")[2]
    assert cluster.client("data", "^A") == "0"

    assert follow(cluster, site, "--except", "TMP").returncode == 0
    assert "far.dat" in follow(cluster, site, "--except", "TMP", journals=site.journals[:1]).stderr
    cluster.client("set", "^A(2)", "after the switch")
    assert follow(cluster, site, "--except", "TMP").returncode == 1
    site.since = "2020-01-01T00:00Z"
    assert "has followed a site since" in follow(cluster, site).stderr
    assert cluster.client("get", "^A(2)") == "after the switch"


def test_a_kill_spares_what_another_region_set_after_it(cluster, site):
    site.run("for n=1:1:9 kill ^SPAN set ^SPAN(1)=n kill ^SPAN set ^SPAN(11)=n,^SPAN(12)=n kill ^SPAN(12)")
    site.run("kill ^FAR")
    check_moves_in_whole(cluster, site)


def test_so_does_a_kill_that_reaches_its_journal_after_those_sets_were_followed(cluster, site):
    site.run("set ^SPAN(1)=1")
    late = shutil.copy(site.journals[0], site.folder / "late.mjl")
    site.run("kill ^SPAN set ^SPAN(11)=1,^SPAN(12)=1")
    site.tool("mupip", "set", "-journal=on,before", "-region", "FAR")
    site.run("zkill ^SPAN(12) set ^SPAN(13)=1")
    assert follow(cluster, site, journals=[late, site.journals[1]], until="--to-backup").returncode == 0
    check_moves_in_whole(cluster, site)


def test_a_global_of_another_collation_must_be_left_out(cluster, site):
    site.run('if $$set^%GBLDEF("^A",1,0) set ^A(1)=1,^A(2)=2,^B=1')
    time.sleep(1.1)  # Journals are dated in seconds.
    site.since = now()
    extract = site.extract_backup("first")[0]
    assert "number in quotes" in larch("load", extract, env=cluster.environment(), check=False).stderr
    cluster.client("load", "--no-header", "-", input=extract.read_text().split("\n", 2)[2])
    assert 'add --except "A"' in follow(cluster, site).stderr
    site.run("kill ^A(1)")
    assert "larch kill '^A'" in follow(cluster, site, "--except", "A").stderr
    cluster.client("kill", "^A")
    assert follow(cluster, site, "--except", "A").returncode == 0


def test_a_kill_in_a_global_of_another_collation_is_not_dropped(cluster, site, start_following):
    follower = start_following()
    await_progress(cluster, follower, since="")
    site.run('if $$set^%GBLDEF("^A",1,0) set ^A(1)=1,^A(2)=2 kill ^A(1)')
    assert follower.wait(60) == 1 and 'global "A"' in follower.stdout.read()


def change_triggers(site, *lines):
    (site.folder / "triggers").write_text("\n".join(lines) + "\n")
    site.tool("mupip", "trigger", "-noprompt", "-triggerfile=triggers")


INDEX = '-commands=set -xecute="set ^INDEX($ztvalue)=1"'


def test_a_removal_applies_after_what_its_triggers_wrote(cluster, site):
    change_triggers(
        site, '+^A(id=:,:) -commands=kill -name=One -xecute="set ^A(id,0,0)=1,^FAR(id)=1"',
        '+^A(id=:) -commands=kill -name=All -xecute="kill ^A(id,1),^FAR(id,1) set ^FAR(id,1)=2"',
        '+^B(id=:) -commands=zkill -name=Only -xecute="set ^B(id)=$ztoldval+1,^B(id,1)=1"')
    site.run("for n=1:1:3 set ^A(n)=n,^A(n,1)=n,^B(n)=n")
    site.run("kill ^A(1) zkill ^B(1) tstart  kill ^A(2),^A(3,1) set ^A(2,2)=2 tcommit")
    assert follow(cluster, site, "--drop-triggers", "One,All,Only").returncode == 0
    assert cluster.client("compare", site.extract("all.zwr")).startswith("the same")


def test_a_removal_that_fires_nothing_applies_in_its_place(cluster, site):
    change_triggers(site,
                    '+^A(id=:,0) -commands=set,kill -name=Index -xecute="kill ^A(0,1,id) set ^A(0,1,id)=1"',
                    '+^B(id=:) -commands=ztrigger -name=Build -xecute="set ^B(id,1,1)=1"',
                    '+^B(id=:,1) -commands=kill -name=Note -xecute="set ^FAR(id)=1"')
    site.run("set ^A(7,0)=1,^A(7,0)=2,^B(7)=1,^B(7,1,1)=0")
    site.run("tstart  kill ^B(7,1) ztrigger ^B(7) tcommit")
    site.run("ztrigger ^B(8)")
    assert follow(cluster, site, "--drop-triggers", "Index,Build,Note").returncode == 0
    assert cluster.client("compare", site.extract("all.zwr")).startswith("the same")


def test_a_move_stops_if_the_order_within_a_trigger_is_unknown(cluster, site):
    change_triggers(site, '+^A(id=:) -commands=kill -name=Inner -xecute="set ^A(id,1)=1"',
                    '+^B(id=:) -commands=set -name=Outer -xecute="kill ^A(id)"')
    site.run("set ^A(1)=1,^B(1)=1")
    assert "which took effect last" in follow(cluster, site, "--drop-triggers", "Inner,Outer").stderr
    assert cluster.client("data", "^A(1,1)") == "0"
    assert follow(cluster, site, "--drop-triggers", "Inner,Outer", "--except", "A").returncode == 0


def test_a_move_does_not_begin_until_every_trigger_is_named(cluster, site):
    change_triggers(site, f"+^A(:) {INDEX}", f"+^FAR(:) -name=ByName {INDEX}", f"+^GONE -name=Gone {INDEX}")
    change_triggers(site, "-Gone")
    site.run('set ^A(1)="Ada"')
    load_a_backup(cluster, site)
    checked = larch("gtm-check", "mover.m", env=site.environment, cwd=site.folder, check=False)
    assert checked.returncode == 4
    assert checked.stdout.startswith('far.dat: trigger: "ByName"\nnear.dat: trigger: "A#1"\n')
    assert '--drop-triggers "A#1,ByName"' in follow(cluster, site).stderr
    assert '--drop-triggers "ByName"' in follow(cluster, site, "--drop-triggers", "A#1").stderr
    assert cluster.client("data", "^%larchFollow") == "0"
    assert follow(cluster, site, "--drop-triggers", "A#1,ByName").returncode == 0


def test_a_trigger_that_is_made_during_the_move_stops_it(cluster, site, start_following):
    follower = start_following()
    await_progress(cluster, follower, since="")
    change_triggers(site, f"+^A(:) {INDEX}")
    assert follower.wait(60) == 1 and '--drop-triggers "A#1"' in follower.stdout.read()


def test_a_collation_that_is_set_during_the_move_keeps_it_from_ending(cluster, site, start_following):
    m = site.mumps()
    m.run("set ^B=1")
    follower = start_following("--to-end")
    wait_for(lambda: cluster.client("data", "^B") == "1")
    m.run('if $$set^%GBLDEF("^A",1,0) set ^A("x")=1')
    m.halt()
    assert follower.wait(60) == 1 and '--except "A"' in follower.stdout.read()


def test_the_check_says_what_it_may_miss_in_a_database_that_is_in_use(site):
    (site.folder / "plain.m").write_text(" quit\n")

    def report():
        return larch("gtm-check", "plain.m", env=site.environment, cwd=site.folder).stdout

    m = site.mumps()
    m.run("set ^A=1")
    assert "has yet to flush" in report()
    m.halt()
    assert "has yet to flush" not in report()


def test_the_check_reads_the_databases_that_it_is_given(site):
    site.run('if $$set^%GBLDEF("^FAR",1,0) set ^FAR(1)=1')
    (site.folder / "plain.m").write_text(" quit\n")

    def check(*options):
        return larch("gtm-check", "plain.m", *options, env={}, cwd=site.folder, check=False)

    assert check().returncode == check("--database", "near.dat").returncode == 0
    assert "name the site's with --database" in check().stdout
    for database in "site.gld", "far.dat":
        done = check("--database", database)
        assert done.returncode == 4 and done.stdout.startswith('far.dat: collation: "^FAR"\n')
    assert "neither a database file" in check("--database", "plain.m").stderr
    (site.folder / "far.dat").unlink()
    assert check("--database", "site.gld").returncode == 1


@pytest.mark.parametrize("name", ["$top/$inner/far.dat", "$whole"])
def test_the_check_finds_a_database_as_the_engine_does(site, name):
    change_triggers(site, f"+^FAR(:) -name=ByName {INDEX}")
    site.environment |= {"top": str(site.folder.parent), "inner": "site", "whole": str(site.folder / "far")}
    site.tool("mumps", "-run", "GDE", input=f"change -segment FAR -file={name}\nexit\n")
    site.environment["gtmgbldir"] = "$top/$inner/site"
    (site.folder / "plain.m").write_text(" quit\n")

    def check():
        return larch("gtm-check", "plain.m", env=site.environment, cwd=site.folder, check=False)

    assert check().returncode == 4 and 'trigger: "ByName"' in check().stdout
    site.environment["ydb_gbldir"] = "gone.gld"
    assert check().returncode == 4
    (site.folder / "far.dat").unlink()
    assert check().returncode == 1
    (site.folder / "site.gld").unlink()
    assert check().returncode == 1


def test_no_follower_undoes_a_write_made_after_the_end(cluster, site, start_following):
    site.run("set ^A=1")
    stray = start_following()
    wait_for(lambda: cluster.client("data", "^A") == "1")
    assert follow(cluster, site).returncode == 0
    cluster.client("set", "^A", "newer")
    site.run("set ^A=2")
    for until in ("--to-end", "--to-backup"):
        assert "this move has ended" in follow(cluster, site, until=until).stderr
    for follower in (stray, start_following(), start_following("--reopen")):
        assert follower.wait(60) == 1
    assert cluster.client("get", "^A") == "newer"


@pytest.mark.parametrize("word", ["--to-end", "--reopen"])
def test_the_end_can_be_moved_on_until_the_cluster_is_written_to(cluster, site, start_following, word):
    assert follow(cluster, site).returncode == 0
    straggler = site.mumps()
    assert straggler.run("set ^A=1") == ""
    killed = start_following(word)
    wait_for(lambda: cluster.client("data", "^A") == "1")
    killed.kill()
    follower = start_following(word)
    assert straggler.run("set ^B=1") == ""
    wait_for(lambda: cluster.client("data", "^B") == "1")
    cluster.client("set", "^A", "newer")
    assert straggler.run("set ^A=2") == ""
    straggler.halt()
    assert follower.wait(60) == 1 and "has been written to since" in follower.stdout.read()
    assert cluster.client("get", "^A") == "newer"


@pytest.mark.parametrize("has_switched", [False, True])
def test_a_position_of_the_last_release_is_followed_on_unless_others_wrote(cluster, site, has_switched):
    site.run("set ^A=1")
    assert follow(cluster, site, until="--to-backup").returncode == 0
    cluster.client("set", "^%larchFollow", cluster.client("get", "^%larchFollow").split('"" "" ')[1])
    site.run("set ^A=2")
    if has_switched:
        for _ in range(2):
            cluster.client("load", "-", input="^A=3\n")
            assert "has been written to since" in follow(cluster, site).stderr
    else:
        check_moves_in_whole(cluster, site)


def test_the_operator_can_vouch_once_that_a_move_of_the_last_release_is_under_way(cluster, site):
    site.run("set ^A=1")
    assert follow(cluster, site, until="--to-backup").returncode == 0
    cluster.client("set", "^%larchFollow", cluster.client("get", "^%larchFollow").split('"" "" ')[1])
    cluster.client("set", "^PROBE", 1)
    site.run("set ^A=2")
    refusal = follow(cluster, site).stderr
    assert "give --reopen" in refusal and "has ended" not in refusal
    assert follow(cluster, site, "--reopen").returncode == 0
    assert cluster.client("get", "^A") == "2"
    cluster.client("set", "^A", "newer")
    site.run("set ^A=3")
    assert "this move has ended" in follow(cluster, site, "--reopen").stderr
    assert cluster.client("get", "^A") == "newer"


def test_a_load_is_refused_from_the_first_batch_to_the_end(cluster, site):
    site.run("set ^A=1,^B=1")
    load_a_backup(cluster, site)
    site.run("set ^A=2 kill ^B")
    assert follow(cluster, site, until="--to-backup").returncode == 0
    for options in ([], ["--missing-only"]):
        again = larch("load", *options, site.folder / "first/all.zwr", env=cluster.environment(), check=False)
        assert again.returncode == 1 and "a site is moving in" in again.stderr
    check_moves_in_whole(cluster, site)
    cluster.client("load", "-", input="^C=1\n")


def test_following_does_not_begin_during_a_load(cluster, site):
    with subprocess.Popen([LARCH, "load", "-"], env=cluster.environment(), stdin=subprocess.PIPE) as load:
        load.stdin.write(b"".join(b'^A(%d)="%0999d"\n' % (n, n) for n in range(9000)))
        load.stdin.flush()
        wait_for(lambda: cluster.client("data", "^A") == "10")
        assert "a load or another follower is at work" in follow(cluster, site).stderr
    assert load.returncode == 0


def test_a_global_that_was_left_out_once_stays_so(cluster, site):
    assert follow(cluster, site, until="--to-backup").returncode == 0
    site.run("set ^A=1,^B=1")
    assert follow(cluster, site, "--except", "A,B", until="--to-backup").returncode == 0
    assert "^B has been left out" in follow(cluster, site, "--except", "A").stderr
    cluster.client("kill", "^%larchFollow")
    check_moves_in_whole(cluster, site)


def test_the_way_back_fires_no_trigger(cluster, site):
    (site.folder / "some").write_text('+^FAR(:) -commands=set -xecute="if $increment(^TOTAL)"\n')
    (site.folder / "none").write_text("-*\n")
    site.tool("mupip", "trigger", "-triggerfile=some")
    cluster.client("load", "-", input="^TOTAL=1\n^FAR(1)=1\n")
    script = larch("changes", "--as-m", env=cluster.environment()).stdout
    with pytest.raises(subprocess.CalledProcessError) as refusal:
        site.tool("mumps", "-run", "%XCMD", RUN_INPUT, input=script)
    assert "this database has triggers" in refusal.value.stdout
    site.run("write:$data(^TOTAL) 1")
    site.tool("mupip", "trigger", "-noprompt", "-triggerfile=none")
    site.tool("mumps", "-run", "%XCMD", RUN_INPUT, input=script)
    assert cluster.client("compare", site.extract("all.zwr")).startswith("the same")


@pytest.mark.parametrize("state", ["off", "on,before,filename=other.mjl", "deleted"])
def test_a_journal_that_the_site_dropped_without_closing_stops_the_follower(cluster, site, start_following,
                                                                            state):
    """A full disk leaves these, as does a crash."""
    process = site.mumps()
    assert process.run('set ^FAR(1)=1 view "JNLFLUSH"') == ""
    site.journals[1] = shutil.copy(site.journals[1], site.folder / "open.mjl")
    process.halt()
    follower = start_following()
    wait_for(lambda: cluster.client("data", "^FAR(1)") == "1")
    if state == "deleted":
        site.journals[1].unlink()
    else:
        site.tool("mupip", "set", f"-journal={state}", "-region", "FAR")
    assert follower.wait(60) == 1 and "open.mjl: the site no longer writes to it" in follower.stdout.read()


@pytest.mark.parametrize("mishap, cause", [("archived", "don't reach back to the site's last backup"),
                                           ("hidden", "can't be read"), ("empty", "that no backup has")])
def test_a_late_start_is_refused_though_the_usual_signs_are_missing(cluster, site, mishap, cause):
    site.run("set ^A=1" if mishap == "empty" else "set ^FAR(1)=1")
    load_a_backup(cluster, site)
    site.run("set ^FAR(2)=2")
    site.set_journals("on,before")
    if mishap == "archived":
        site.archive_old_journals()
    if mishap == "hidden":
        (site.folder / "far.dat").unlink()
    time.sleep(1.1)
    site.since = now()
    assert cause in follow(cluster, site, until="--to-backup").stderr
    if mishap == "archived":
        cluster.client("load", site.extract("later.zwr"))
        check_moves_in_whole(cluster, site, "--trust-load")


@pytest.mark.parametrize("is_archived", [False, True])
def test_a_recovery_to_before_the_loaded_backup_is_refused(cluster, site, is_archived):
    site.run("set ^A(1)=1")
    moment = time.strftime('"%d-%b-%Y %H:%M:%S"')
    site.run("hang 1.1 set ^A(2)=2")
    load_a_backup(cluster, site)
    site.tool("mupip", "journal", "-recover", "-backward", f"-since={moment}", f"-before={moment}", "*")
    if is_archived:
        site.archive_old_journals()
        site.extract_backup("nightly")
    assert "the load may not fit these journals" in follow(cluster, site).stderr


def test_a_recovery_before_the_backup_is_no_bar(cluster, site):
    site.run("set ^A(1)=1")
    site.tool("mupip", "journal", "-recover", "-backward", "*")
    load_a_backup(cluster, site)
    site.run("set ^A(2)=2,^FAR=1")
    check_moves_in_whole(cluster, site)


def test_a_region_that_was_made_anew_after_the_backup_is_refused(cluster, site):
    site.run("set ^FAR(1)=1")
    load_a_backup(cluster, site)
    time.sleep(1.1)
    (site.folder / "far.dat").unlink()
    site.tool("mupip", "create", "-region=FAR")
    site.tool("mupip", "set", "-journal=enable,on,before", "-region", "FAR")
    refusal = follow(cluster, site).stderr
    assert "far.mjl: its journals begin after --since" in refusal and "if the region is new" in refusal


def test_a_database_that_was_put_back_to_an_older_copy_is_not_taken_for_the_end(cluster, site):
    older = (site.folder / "far.dat").read_bytes()
    site.run("set ^FAR(1)=1")
    (site.folder / "far.dat").write_bytes(older)
    assert "far.mjl: the site no longer writes to it" in follow(cluster, site).stderr


def test_the_way_back_names_a_region_whose_triggers_it_cannot_list(cluster, site):
    cluster.client("set", "^A", 1)
    (site.folder / "far.dat").unlink()
    with pytest.raises(subprocess.CalledProcessError) as refusal:
        site.tool("mumps", "-run", "%XCMD", RUN_INPUT, input=cluster.client("changes", "--as-m") + "\n")
    assert refusal.value.returncode == 1 and "far.dat" in refusal.value.stdout


def test_a_kill_spares_the_recent_nodes_of_another_global_directory(cluster, site):
    site.tool("mumps", "-run", "GDE", input=FAR_ALONE)
    site.run('set ^|"far.gld"|A("west")=1 hang 2.1 set ^A("east")=1 kill ^A')
    assert follow(cluster, site).returncode == 0
    assert cluster.client("data", '^A("west")') == "1"


@pytest.mark.parametrize("update", ['set ^A("east")=1 kill ^A', 'set ^A("west")=2'])
def test_the_move_does_not_end_once_one_file_has_undone_a_node_of_another(cluster, site, update):
    site.tool("mumps", "-run", "GDE", input=FAR_ALONE)
    site.environment["gtmgbldir"] = "far.gld"
    site.run('set ^A("west")=1 hang 2.1')
    site.since = now()
    west = site.extract("west.zwr")
    cluster.client("load", west)
    site.environment["gtmgbldir"] = "site.gld"
    site.run(update)
    refused = follow(cluster, site)
    assert refused.returncode == 1 and 'far.dat has ^A("west"), which the cluster lacks' in refused.stderr
    assert follow(cluster, site, "--trust-shared").returncode == 0
    cluster.client("load", west)
    assert cluster.client("get", '^A("west")') == "1"


def test_the_end_reads_every_kind_of_node_of_a_spanning_global(cluster, site):
    site.run('for n=1:1:900 set ^SPAN(n#30,$justify("",n),1)=$justify(n,n*9),'
             '^(-1.5)=$char(0),^($char(0,1,2))=""')
    check_moves_in_whole(cluster, site)
    cluster.client("kill", f'^SPAN(19,"{" " * 889}",1)')
    cluster.client("kill", "^SPAN(3)")
    cluster.client("kill", "^%larchFollow")
    time.sleep(1.1)
    site.since = now()
    said = follow(cluster, site, "--trust-load").stderr
    assert "far.dat has ^SPAN(19," in said and "near.dat has ^SPAN(3," in said


def test_an_update_whose_type_has_decayed_to_that_of_padding_is_damage(cluster, site):
    site.run("tstart () set ^A=1,^DOSE=5 tcommit  kill ^A")
    sound = site.journals[0].read_bytes()
    for key in (b"\5\0\0\0DOSE\0", b"\2\0\0\0A\0"):
        journal = bytearray(sound)
        journal[journal.rindex(key, 0, struct.unpack_from("I", sound, 240)[0]) - 48] = 18
        site.journals[0].write_bytes(journal)
        assert "it is damaged" in follow(cluster, site).stderr


def test_many_kills_do_not_multiply_the_sets_that_survive_them(cluster, site):
    site.run('xecute "for n=1:1:100 set ^SPAN(1)=n kill ^SPAN" for n=1:1:1000 set ^SPAN(11,n)=n')
    assert int(follow(cluster, site).stdout.splitlines()[-1].split()[1]) <= 2200
