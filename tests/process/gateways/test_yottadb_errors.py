"""YottaDB's C API, and Larch's errors behind it. These need $gtm_dist to be YottaDB's folder."""

import os
import signal
import subprocess
from pathlib import Path

import pytest

from test_gtm_library import await_waiter

needs_yottadb = pytest.mark.skipif(not Path(os.environ.get("gtm_dist", "/"), "libyottadb.so").exists(),
                                   reason="$gtm_dist is not YottaDB")

# Prints the status of each call.
API_CALLS = r'''
#include <stdio.h>
#include "libyottadb.h"
void calls(int count) {
  char room[100];
  ydb_buffer_t name = {2, 2, "^A"}, big = {4, 4, "^BIG"}, value = {1, 1, "1"}, found = {100, 0, room};
  printf("%d ", ydb_get_s(&big, 0, NULL, &found));
  printf("%d ", ydb_set_s(&name, 0, NULL, &value));
  printf("%d ", ydb_incr_s(&name, 0, NULL, &value, &found));
  printf("%d ", ydb_delete_s(&name, 0, NULL, YDB_DEL_TREE));
  printf("%d", ydb_lock_incr_s(0, &name, 0, NULL));
  fflush(stdout);
}
'''
EXPIRED = 200000074


def compile_c(folder, source, output, *options):
    subprocess.run(["cc", "-xc", "-", "-o", output, *options], input=source.encode(), cwd=folder, check=True)


def linked_with(dist):
    return [f"-I{dist}", f"-L{dist}", f"-Wl,-rpath,{dist}", "-lyottadb"]


def fails_with(m, command, code):
    error = m.run(f'new $etrap set $etrap="write $ecode,$zstatus set $ecode=""""" {command}')
    return f",Z{code}," in error


@needs_yottadb
def test_zydecode_and_zyencode_take_part_in_a_transaction(gtm):
    m = gtm.mumps()
    m.run("set a(1)=1,a(2)=2 zyencode json=a zyencode ^JSON=a")
    for command in ["zydecode ^A=json", "zydecode ^A=^JSON", "zyencode ^A=a", "zyencode ^A=^JSON"]:
        assert m.run(f"tstart  {command} write $data(^A)>0 trollback  write $data(^A)") == "10", command
    assert m.run("tstart  zydecode ^A=json tcommit  write ^A(1),^A(2)") == "12"


@needs_yottadb
def test_zydecode_is_an_error_once_the_lease_has_expired(gtm):
    m, rival = gtm.mumps(), gtm.mumps()
    m.run("set a(1)=1 zyencode json=a lock +^A")
    m.process.send_signal(signal.SIGSTOP)
    assert rival.run("lock +^A write $data(^A)") == "0"
    m.process.send_signal(signal.SIGCONT)
    assert fails_with(m, "zydecode ^A=json", EXPIRED)
    assert fails_with(m, "zyencode json=^A", EXPIRED)
    assert rival.run("write $data(^A)") == "0"


@needs_yottadb
def test_a_call_out_is_told_of_errors_by_the_c_api(cluster, make_directory, folder):
    gtm = make_directory(GTMXC_api=str(folder / "api.xc"))
    compile_c(folder, API_CALLS, "api.so", "-shared", "-fPIC", *linked_with(gtm.environment["gtm_dist"]))
    (folder / "api.xc").write_text(f"{folder}/api.so\ncalls: void calls()\n")
    m = gtm.mumps()
    assert m.run("set ^BIG=1 do &api.calls") == "0 0 0 0 0"
    m.run("lock +^A")
    m.process.send_signal(signal.SIGSTOP)
    assert gtm.mumps().run("lock +^A write 1") == "1"
    m.process.send_signal(signal.SIGCONT)
    assert m.run("do &api.calls").split() == [f"-{EXPIRED}"] * 5


HOST = r"""
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include "libyottadb.h"
ydb_buffer_t busy = {5, 5, "^BUSY"}, own = {4, 4, "^OWN"}, count = {2, 2, "^N"}, other = {2, 2, "^M"};
int add(uint64_t token, ydb_buffer_t* error, void* ending) {
  char text[32] = "";
  ydb_buffer_t value = {31, 0, text};
  int status = CALL(get, &count, 0, NULL, &value);
  value.len_used = sprintf(text, "%d", atoi(text) + 1);
  if (status == YDB_OK) status = CALL(set, &count, 0, NULL, &value);
  if (status == YDB_OK) status = CALL(incr, &other, 0, NULL, NULL, NULL);
  return status == YDB_OK ? (int)(long)ending : status;
}
int add_plainly(void* ending) { return add(0, NULL, ending); }
void* work(void* unused) {
  const uint64_t token = YDB_NOTTP;
  for (long i = 0; i < 100; ++i) {
    const long ending = i % 2 ? YDB_TP_ROLLBACK : YDB_OK;
    if (CALL(tp, ADD, (void*)ending, NULL, 0, NULL) != ending) exit(3);
  }
  return NULL;
}
int main(void) {
  const uint64_t token = YDB_NOTTP, moment = 200000000;
  printf("%d", CALL(lock, moment, 2, &own, 0, NULL, &busy, 0, NULL) == YDB_LOCK_TIMEOUT);
  printf("%d", CALL(lock_incr, moment, &busy, 0, NULL) == YDB_LOCK_TIMEOUT);
  printf("%d", CALL(lock_incr, 0, &busy, 0, NULL) == YDB_LOCK_TIMEOUT);
  printf("%d\n", CALL(lock_incr, moment, &own, 0, NULL));
  fflush(stdout);
  if (CALL(lock_incr, YDB_MAX_TIME_NSEC, &busy, 0, NULL) || CALL(lock_decr, &busy, 0, NULL)) return 2;
  pthread_t threads[THREADS];
  for (int i = 1; i < THREADS; ++i) pthread_create(&threads[i], NULL, work, NULL);
  work(NULL);
  for (int i = 1; i < THREADS; ++i) pthread_join(threads[i], NULL);
  return ydb_exit();
}
"""
FORMS = {1: ["-DCALL(name,...)=ydb_##name##_s(__VA_ARGS__)", "-DADD=add_plainly"],
         4: ["-DCALL(name,...)=ydb_##name##_st(token,NULL,__VA_ARGS__)", "-DADD=add"]}


@pytest.fixture(params=FORMS, ids=["plain", "threaded"])
def waiting_host(request, cluster, gtm, folder):
    """A C program that has ^OWN and waits for ^BUSY, the holder of that, and the program's threads."""
    compile_c(folder, HOST, "host", *FORMS[request.param], f"-DTHREADS={request.param}",
              *linked_with(gtm.environment["gtm_dist"]))
    holder = gtm.mumps()
    holder.run("lock +^BUSY set ^N=0")
    with subprocess.Popen([folder / "host"], env=gtm.environment, stdout=subprocess.PIPE, text=True,
                          preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL)) as host:
        try:
            assert host.stdout.readline() == "1110\n"
            await_waiter(cluster, "^BUSY")
            assert holder.run("lock +^OWN:0 write $test") == "0"
            yield host, holder, request.param
        finally:
            host.kill()


@needs_yottadb
def test_a_c_programs_locks_and_transactions_hold_beside_ms(cluster, waiting_host):
    host, m, threads = waiting_host
    assert m.run("lock  for i=1:1:200 tstart () set ^N=^N+1,^M=$get(^M)+1 tcommit") == ""
    assert host.wait(120) == 0
    assert m.run('write ^N," ",^M lock +^OWN:0 write $test') == "{0} {0}1".format(200 + 50 * threads)


@needs_yottadb
@pytest.mark.parametrize("end", [signal.SIGINT, signal.SIGTERM])
def test_a_c_program_that_is_ended_in_a_wait_frees_its_locks_at_once(waiting_host, end):
    host, m, _ = waiting_host
    host.send_signal(end)
    host.wait(60)
    assert m.run("lock +^OWN:0 write $test") == "1"


CALLS_IN = r"""
#include <stdlib.h>
#include "libyottadb.h"
ydb_buffer_t a = {2, 2, "^A"}, b = {2, 2, "^B"};
int work(void* words) {
  ydb_set_s(&a, 0, NULL, &a);
  if (ydb_ci("run", ((char**)words)[1]) == YDB_OK) exit(1);
  ydb_set_s(&b, 0, NULL, &b);
  return atoi(((char**)words)[2]) ? YDB_OK : YDB_TP_ROLLBACK;
}
int main(int count, char** words) { ydb_tp_s(work, words, NULL, 0, NULL); return 0; }
"""


@needs_yottadb
@pytest.mark.parametrize("command", ["tcommit", "trollback"])
@pytest.mark.parametrize("commits", ["0", "1"])
def test_a_call_in_cannot_end_its_callers_transaction(gtm, command, commits):
    compile_c(gtm.folder, CALLS_IN, "host", *linked_with(gtm.environment["gtm_dist"]))
    (gtm.folder / "run.m").write_text("run(line) xecute line quit\n")
    (gtm.folder / "calls").write_text("run: void run^run(I:ydb_char_t*)\n")
    subprocess.run(["./host", command, commits], cwd=gtm.folder, env={**gtm.environment, "GTMCI": "calls"},
                   check=True, timeout=60)
    assert gtm.mumps().run("write $data(^A),$data(^B)") == commits * 2
