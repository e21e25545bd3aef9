"""Runs real GT.M processes, against Larch or against a local database file."""

import os
import select
import subprocess

NO_AGENT = ["--agent", "none", "--cluster", "0123456789abcdef"]

# Runs each line of its input as M, and answers with one line: what that wrote, or the error that it raised.
# An error under `try` leaves the caller's transaction open.
DRIVER = '''\
driver use $principal:(nowrap:width=1048576)
 for  read line quit:$zeof  do run write !
 quit
run new $etrap set $etrap="do failed"
 xecute line
 quit
try(line) do run
 quit
failed write "error ",$piece($zstatus,",",3,99) set $ecode=""
 quit
'''


class Mumps:
    """One `mumps` process."""

    def __init__(self, environment, folder, through=()):
        self.process = subprocess.Popen(
            [*through, environment["gtm_dist"] + "/mumps", "-run", "driver"],
            env=environment, cwd=folder, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)

    def start(self, code):
        self.process.stdin.write(code.encode("latin-1") + b"\n")

    def finished(self, within):
        return bool(select.select([self.process.stdout], [], [], within)[0])

    def result(self, within=60):
        line = b""
        while not line.endswith(b"\n"):
            assert self.finished(within), "mumps is stuck"
            part = self.process.stdout.read(1 << 20)
            assert part, "mumps has exited"
            line += part
        return line[:-1].decode("latin-1")

    def run(self, code):
        self.start(code)
        return self.result()

    def halt(self):
        self.process.stdin.close()
        assert self.process.wait(60) == 0

    def end(self):
        if self.process.poll() is None:
            self.process.terminate()  # Lets GT.M free a local file's shared memory.
            try:
                self.process.wait(5)
            except subprocess.TimeoutExpired:
                self.process.kill()
                self.process.wait()
        self.process.stdin.close()
        self.process.stdout.close()


class Directory:
    """A global directory from `larch gtm-env`, and the processes that use it."""

    def __init__(self, larch, options, folder, variables=None):
        self.folder = folder
        self.processes = []
        given = {"PATH": os.environ["PATH"], "gtm_tmp": str(folder),
                 "gtm_dist": os.environ.get("gtm_dist", ""), **(variables or {})}
        command = [larch, "gtm-env", *map(str, options), folder]
        printed = subprocess.check_output(command, env=given, text=True)
        listed = subprocess.check_output(["sh", "-c", printed + "env -0"], env=given, text=True)
        self.environment = dict(variable.split("=", 1) for variable in listed.split("\0")[:-1])
        (folder / "driver.m").write_text(DRIVER)
        self.tool("mumps", "driver.m")

    def tool(self, name, *arguments, commands=""):
        subprocess.run([f"{self.environment['gtm_dist']}/{name}", *arguments], input=commands, text=True,
                       env=self.environment, cwd=self.folder, check=True, capture_output=True)

    def add_remote_region(self, name, file="/other.dat"):
        """Gives a global a region of its own, and so a second connection."""
        self.tool("mumps", "-run", "GDE", commands=(
            f"add -segment OTHER -file=0:{file}\n"
            "add -region OTHER -dynamic=OTHER -key_size=1019 -record_size=1048576 -stdnullcoll\n"
            f"add -name {name} -region=OTHER\nexit\n"))

    def add_local_file(self):
        """Sends ^TMP and ^UTILITY to a file of GT.M's own, as a site's directory may."""
        self.tool("mumps", "-run", "GDE", commands=(
            "add -segment SCRATCH -block_size=4096 -lock_space=1024 -file=scratch.dat\n"
            "add -region SCRATCH -dynamic=SCRATCH -key_size=1019 -record_size=1048576 -stdnullcoll\n"
            "add -name TMP -region=SCRATCH\nadd -name UTILITY -region=SCRATCH\nexit\n"))
        self.tool("mupip", "create", "-region=SCRATCH")
        return self

    def add_journaled_local_region(self, name):
        self.tool("mumps", "-run", "GDE", commands=(
            "add -segment JOURNALED -file=journaled.dat\n"
            "add -region JOURNALED -dynamic=JOURNALED -stdnullcoll\n"
            f"add -name {name} -region=JOURNALED\nexit\n"))
        self.tool("mupip", "create", "-region=JOURNALED")
        self.tool("mupip", "set", "-journal=enable,on,before", "-file", "journaled.dat")

    def make_local(self):
        """Replaces Larch with a file of GT.M's own."""
        self.environment.pop("LD_PRELOAD", None)  # Or a fault of the guards would show here too.
        self.tool("mumps", "-run", "GDE", commands=(
            f"change -segment DEFAULT -file={self.folder}/local.dat\nexit\n"))
        self.tool("mupip", "create", "-region=DEFAULT")

    def mumps(self, through=()):
        self.processes.append(Mumps(self.environment, self.folder, through))
        return self.processes[-1]

    def close(self):
        for process in self.processes:
            process.end()
