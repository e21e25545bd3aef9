"""M beside other servers and C code, and on machines with odd networks."""

import pytest

from test_yottadb_errors import compile_c, linked_with, needs_yottadb

ALONE = ["unshare", "--user", "--map-root-user", "--net", "--ipc", "--pid", "--fork", "--kill-child"]
NO_LOOK_UPS = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdlib.h>
int getaddrinfo(const char* node, const char* service, const struct addrinfo* hints, struct addrinfo** out) {
  if (!(hints->ai_flags & AI_NUMERICHOST) || (hints->ai_flags & AI_ADDRCONFIG)) abort();
  return ((__typeof__(&getaddrinfo))dlsym(RTLD_NEXT, "getaddrinfo"))(node, service, hints, out);
}
"""


def test_the_way_to_larch_needs_no_name_and_no_address(gtm):
    compile_c(gtm.folder, NO_LOOK_UPS, "../strict.so", "-shared", "-fPIC")
    gtm.environment["LD_PRELOAD"] += f":{gtm.folder.parent}/strict.so"
    assert gtm.mumps(through=ALONE).run("lock +^A:0 write $test,$increment(^A)") == "11"


@pytest.fixture
def beside_server(gtm, make_directory, folder):
    """A process whose ^Far is on another GT.CM server, and that server's directory."""
    gtm.add_local_file()
    far = make_directory()
    far.tool("mumps", "-run", "GDE", commands="change -region DEFAULT -record_size=256\nexit\n")
    far.make_local()
    (folder / "far.dat").symlink_to(far.folder / "local.dat")
    gtm.tool("mumps", "-run", "GDE", commands=(
        f"add -segment FAR -file=1:{folder}/far.dat\nadd -region FAR -dynamic=FAR -stdnullcoll\n"
        "add -name Far -region=FAR\nexit\n"))
    gtm.environment["GTCM_1"] = "[127.0.0.1]:6000"
    # The server listens on every interface, so it gets a network of its own.
    serve = (f'ip link set lo up && "$gtm_dist/gtcm_gnp_server" -service=6000 -log={folder}/far.log >&2 &&'
             'until grep -q :1770 /proc/net/tcp /proc/net/tcp6; do sleep .05; done && "$@"')
    m = gtm.mumps(through=[*ALONE, "--mount-proc", "sh", "-c", serve, "sh"])
    yield m, far
    m.halt()


def test_a_lock_that_also_names_another_server_is_refused_and_takes_nothing(gtm, beside_server):
    (m, far), rival = beside_server, gtm.mumps()

    def held_far():
        show = f"env -u ydb_gbldir gtmgbldir='{far.folder}/larch.gld' $gtm_dist/lke show"
        assert m.run(f'zsystem "{show} >held 2>&1"') == ""
        return (gtm.folder / "held").read_text().count("^Far(")

    assert m.run("set ^Far=1 lock +(^Far(1),^Far(2)),+(^A(1),^A(2)) write ^Far") == "1"
    assert rival.run("lock +^B") == "" and held_far() == 2
    for command in ["lock +(^B,^Far(3)):0", "lock +(^Far(3),^C)", "zallocate (^C,^Far(1),^Far(3)):1"] * 2:
        assert "another server" in m.run(command)
    assert held_far() == 2
    assert rival.run("lock +^C:0 write $test lock +^A(1):0 write $test") == "10"
    assert m.run("lock -(^Far(1),^A(1)),+(^B,^D):0 write $test lock +(^Far(4),^Far(5)):0 write $test") == "01"
    assert held_far() == 3 and rival.run("lock +^A(1):0 write $test") == "1"


LOCKS_TWO = """
#include <string.h>
#include "libyottadb.h"
int two(int count, char* one, char* other) {
  ydb_buffer_t a = {9, strlen(one), one}, b = {9, strlen(other), other}, at[] = {{1, 1, "1"}, {1, 1, "2"}};
  return ydb_lock_s(0, 2, &a, 1, at, &b, 1, at + 1);
}
"""


@needs_yottadb
def test_so_is_such_a_call_of_yottadbs_c_api(gtm, request):
    compile_c(gtm.folder, LOCKS_TWO, "../p.so", "-shared", "-fPIC", *linked_with(gtm.environment["gtm_dist"]))
    (gtm.folder / "p.xc").write_text("../p.so\ntwo: ydb_int_t two(I:ydb_char_t*,I:ydb_char_t*)\n")
    gtm.environment["GTMXC_p"] = "p.xc"
    m, rival = request.getfixturevalue("beside_server")[0], gtm.mumps()
    assert m.run("set ^Far=1") + rival.run("lock +^B") == ""
    for names in '"^B","^Far"', '"^Far","^A"':
        assert m.run(f"write $&p.two({names})") == "-200000018"
    assert rival.run("lock +^A:0 write $test lock") == "1"
    assert m.run('write $&p.two("^Far","^Far"),$&p.two("^TMP","^A")') == "00"
    assert rival.run("lock +^A(2):0 write $test lock +^A(1):0 write $test") == "01"


def test_another_server_costs_a_list_none_of_its_local_names(gtm, beside_server):
    m, _ = beside_server
    (gtm.folder / "held.m").write_text("held for n=1:1:5 lock +^TMP(n):0 write:'$test n\n")

    def held_after(command, error=""):
        assert error in m.run(command) if error else m.run(command) == ""
        assert m.run('zsystem "$gtm_dist/mumps -run held >held"') == ""
        return (gtm.folder / "held").read_text().strip()

    assert held_after("set ^Far=1 lock +(^TMP(1),^TMP(2),^TMP(1))") == "12"
    assert held_after("lock +(^TMP(2),^A),+(^Far,^TMP(3))") == "123"
    assert held_after("lock +(^TMP(3),^TMP(4),^A,^Far)", "another server") == "123"
    assert held_after("lock -(^TMP(1),^TMP(2),^TMP(3))") == "12"
    assert held_after("lock ^TMP(4) zallocate (^TMP(5),^A)") == "45"
    assert held_after("lock  zdeallocate") == ""


CALLING_IN = """
int gtm_ci(const char*, ...);
char* gtm_malloc(unsigned long);
char* name(int count) { char* text = gtm_malloc(99); gtm_ci("inner", text); return text; }
"""


def test_a_lock_that_failed_in_a_call_in_costs_the_outer_one_no_indirect_name(gtm, folder):
    dist = gtm.environment["gtm_dist"]
    compile_c(folder, CALLING_IN, "p.so", "-shared", "-fPIC", f"-L{dist}", "-lgtmshr", f"-Wl,-rpath,{dist}")
    (folder / "p.xc").write_text(f"{folder}/p.so\nname: gtm_char_t* name()\n")
    (folder / "p.ci").write_text("inner: gtm_char_t* ^inner()\n")
    (gtm.folder / "inner.m").write_text(
        'inner() do try quit "@v("_depth_")"\n'
        'try new $etrap set $etrap="set $ecode=""""" lock +(^INNER,^OTHER(undefined)):1 quit\n')
    (gtm.folder / "outer.m").write_text("outer lock +(@$&p.name(),^C):0 write $test quit\n")
    gtm.tool("mumps", "inner.m", "outer.m")
    gtm.environment |= {"GTMXC_p": str(folder / "p.xc"), "GTMCI": str(folder / "p.ci")}
    gtm.mumps().run("lock +^PAT")
    m = gtm.mumps()
    assert m.run('set v(0)="^PAT" for i=1:1:20 set v(i)="@v("_(i-1)_")"') == ""
    assert m.run("for depth=0:1:20 do ^outer") == "0" * 21
