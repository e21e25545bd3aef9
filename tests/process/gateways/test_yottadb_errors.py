"""Larch's errors behind YottaDB's C API. All but the first need $gtm_dist to be YottaDB's folder."""

import os
import re
import signal
import subprocess
from pathlib import Path

import pytest

from cluster import LARCH
from gtm import NO_AGENT, Directory

needs_yottadb = pytest.mark.skipif(not Path(os.environ.get("gtm_dist", "/"), "libyottadb.so").exists(),
                                   reason="$gtm_dist is not YottaDB")

# It raises an error as YottaDB does, through a pointer to the handler, which it also compares.
STAND_IN = '''
static int code, told, spare[16];
static void (*volatile handler)(int);
static void catch(int argument) { told = argument; }
int ydb_init(void) { return spare[0]++; }
int fail(int argument) { handler = catch; code = 77; handler(argument); return told; }
int is_catching(void) { return handler == catch; }
'''
STAND_IN_HOST = '''
int fail(int), is_catching(void), printf(const char*, ...);
int main(void) { printf("%d ", fail(0)); printf("%d ", fail(5)); printf("%d", is_catching()); }
'''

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
int main(void) { calls(0); return ydb_exit(); }
'''
EXPIRED = 200000074


def compile_c(folder, source, output, *options):
    subprocess.run(["cc", "-xc", "-", "-o", output, *options], input=source.encode(), cwd=folder, check=True)


def linked_with(dist):
    return [f"-I{dist}", f"-L{dist}", f"-Wl,-rpath,{dist}", "-lyottadb"]


def test_the_apis_handler_is_given_the_code_of_a_remote_error(folder):
    environment = Directory(LARCH, NO_AGENT, folder / "gtm").environment
    compile_c(folder, STAND_IN, "libyottadb.so", "-shared", "-fPIC", "-Wl,--build-id=0x1234")
    (folder / "libgtmshr.so").symlink_to("libyottadb.so")
    compile_c(folder, STAND_IN_HOST, "gtm/host", *linked_with(folder))

    listing = subprocess.check_output(["readelf", "-lsW", folder / "libyottadb.so"], text=True)
    variables = int(re.search(r"LOAD +\S+ (\S+) .* RW ", listing)[1], 16)
    catch, code, spare = (int(re.search(rf": (\w+) .* {name}\n", listing)[1], 16)
                          for name in ["catch", "code", "spare"])
    numbers = environment["larch_gtm_layout"].split()[1:]
    for _ in range(2):  # The lists of calls.
        del numbers[:1 + int(numbers[0])]
    others = [spare - variables] * (len(numbers) - 2)
    layout = " ".join(map(str, ["1234", 0, 0, *others, catch, code - variables]))
    environment |= {"gtm_dist": str(folder), "larch_gtm_layout": layout}
    assert subprocess.check_output([folder / "gtm/host"], env=environment, timeout=60) == b"77 5 1"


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
