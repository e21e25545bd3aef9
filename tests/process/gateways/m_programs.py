"""Seeded random lines of M, each of which writes what it saw."""

import os
import re
from pathlib import Path

# The tests run on YottaDB if $gtm_dist is its folder. Only it has a reverse $QUERY.
QUERY_DIRECTIONS = ["", ",-1"] if Path(os.environ.get("gtm_dist", "/"), "yottadb").exists() else [""]

SUBSCRIPTS = ["0", "1", "2", "10", "-1", "-1.5", ".5", "1E20", "-1E-30", "999999999999999999",
              '"01"', '"1.0"', '"a"', '"ab"', '"A"', "$char(0)", "$char(1)", "$char(1,1)", "$char(255)",
              "$char(255,255)"]
VALUES = ['""', '"x"', "7", "-2.5", '"3 apples"', '"a^b^c"', "$char(0,1,255)", '$justify("z",3000)']
AMOUNTS = ["1", "-3", "2.5", '"4abc"', '""']
# In the tests' directories ^TMP may be in a local file, and ^Other may have a remote region of its own.
GLOBALS = ["^A", "^A", "^A", "^A0", "^%b", "^Other", "^TMP", "^zzzzzzzzzzzzzzzzzzzzzzzzzzzzzzz"]
LOCKS = ["^A", "^A(1)", "^A(1,2)", '^A("1")', '^A("01")', '^A("")', "^B", "A", "A(1)"]
OTHER_LOCKS = ["^Other", "^Other(1)", "^Other(2)"]

DUMP = ('set g="^%" for  set g=$order(@g) quit:g=""  write g,"=",$zwrite($get(@g)) '
        'set n=g for  set n=$query(@n) quit:n=""  write " ",$zwrite(n),"=",$zwrite(@n)')


def node(random, last=None):
    subscripts = [random.choice(SUBSCRIPTS[:random.choice([3, 20])]) for _ in range(random.randrange(4))]
    subscripts += [last] if last else []
    return random.choice(GLOBALS) + (f"({','.join(subscripts)})" if subscripts else "")


def data_line(random):
    n, value = node(random), random.choice(VALUES)
    start = random.choice([n, node(random, '""')])
    return random.choice([
        f"set {n}={value}", f"set {n}={value}", f"set {n}={value}", f"set {n}={value}",
        f'set $piece({n},"^",{random.randrange(1, 5)})={value}',
        f"set $extract({n},2,3)={value}",
        f"write $increment({n},{random.choice(AMOUNTS)})",
        f"write $zwrite({n})",
        f'write $zwrite($get({n},"none"))',
        f"write $data({n})",
        f"write $zwrite($order({start}))",
        f"write $zwrite($order({start},-1))",
        f"write $zwrite($query({start}{random.choice(QUERY_DIRECTIONS)}))",
        f"merge {node(random, '1')}={node(random, '2')}" if random.random() < .5 else f"zkill {n}",
        f"kill {n}" if random.random() < .3 else f"write $data({node(random, '1')}),$data(^(2))",
    ])


def lock_line(random):
    region = random.choice([LOCKS, LOCKS + OTHER_LOCKS * 2, OTHER_LOCKS])
    names = f"({','.join(random.sample(region, random.randrange(1, 4)))})"
    name = random.choice(region)
    timeout = random.choice(["0", "0", "0", "0.02"])
    return random.choice([
        f"lock +{name}:{timeout} write $test", f"lock +{name}:0 write $test",
        f"lock +{names}:{timeout} write $test", f"lock +({name},{name}):0 write $test",
        f"lock {names}:{timeout} write $test", f"zallocate {name}:{timeout} write $test",
        f"lock -{name}", f"lock -{name}", f"lock -{names}", f"zdeallocate {name}", "lock", "zdeallocate",
    ])


# For the programs below. `second.gld` is a copy of the directory, and so leads to the same data and locks.
DIRECTORIES = ['""', '"larch.gld"', '"second.gld"']
MIXED_LOCKS = [*LOCKS, *OTHER_LOCKS, "^TMP", "^TMP(1)", "^TMP(2)", "^UTILITY", '^|"second.gld"|A(1)',
               '^|"second.gld"|TMP(1)']
INTERRUPT = "set x=$zsigproc($job,10)"
# The guards move the place at which an interrupt is served, so these change nothing that a line can see.
HANDLERS = ["quit", "if $get(^A(1))", "if $increment(^Served)", "merge handled=^A(1)",
            "lock +^Handler($job):0 lock -^Handler($job)", "set ^UTILITY(9)=1"]
FAULTS = ["write 1/0", "write undefined", "write ^Absent", 'set $ecode=",U1,"', "merge ^A(1)=^A(1,2)",
          "lock +^B(undefined)", "merge ^A(undefined)=v"]


def variable(random):
    subscripts = [random.choice(SUBSCRIPTS[:random.choice([3, 20])]) for _ in range(random.randrange(3))]
    return random.choice("vw") + (f"({','.join(subscripts)})" if subscripts else "")


def variable_line(random):
    v = variable(random)
    return random.choice([
        f"set {v}={random.choice(VALUES)}", f"set {v}={random.choice(VALUES)}",
        f"merge {node(random, '1')}={v} write $reference", f"merge {node(random)}={v} write $data(^(1))",
        f"kill {v} merge {v}={node(random, '1')} write $reference,$data({v})",
        f"merge {node(random, '1')}={node(random, '2')} write $reference",
        f'set x="{random.choice(GLOBALS)}(0)" merge @x={v} write $data(@x)',
        f"kill {v}",
    ])


def mixed_lock_line(random):
    """Any list of names, in any regions. But GT.M itself can crash in a ZALLOCATE of several."""
    names = f"({','.join(random.choices(MIXED_LOCKS, k=random.randrange(1, 5)))})"
    name = random.choice(MIXED_LOCKS)
    timeout = random.choice(["0", "0", "0", ".02"])
    return random.choice([
        f"lock +{name}:{timeout} write $test", f"lock +{names}:{timeout} write $test",
        f"lock {names}:{timeout} write $test", f"zallocate {name}:{timeout} write $test",
        f"lock -{name}", f"lock -{names}", f"zdeallocate {name}", "lock ", "zdeallocate ",
    ])


def plain_line(random):
    return random.choice([data_line, data_line, variable_line, mixed_lock_line])(random)


def eventful_line(random):
    """Perhaps with an interrupt, a timeout, a trap or another directory. Its output has no line ends."""
    first, second = plain_line(random), plain_line(random)
    trap = f'new $etrap set $etrap="write $piece($ecode,"","",2) set $ecode="""" {quoted(second)}"'
    return random.choice([
        first, first, f"{first} {second}",
        f"{INTERRUPT} {first}", f"{first} {INTERRUPT} {second}",
        f'set $zinterrupt="set served=served+1 {random.choice(HANDLERS)}" write served',
        f'set $ztimeout="0:set rang=rang+1" {data_line(random)} hang .001',
        f'set $ztimeout="60:set rang=rang+1" {first} set $ztimeout=-1 write rang',
        f'xecute "{quoted(f"{trap} {first} {random.choice(FAULTS)}")}"',
        f"set $zgbldir={random.choice(DIRECTORIES)} {first}",
    ])


def quoted(code):
    return code.replace('"', '""')


def own_line(random):
    """A line whose scratch nodes lie under the process's $JOB, above it, or beside it."""
    def place(match):
        start = random.choice(["$job", "$job", "1,$job", '"a",1,$job', "1", '"a",1', '"a",1,2,$job'])
        return f"^TMP({start}," if match[1] else random.choice(["^TMP", f"^TMP({start})"])

    line = random.choice([data_line, data_line, variable_line])(random)
    line = re.sub(r"\^(?:A0|%b|z+)", "^TMP", line)
    return line if '"^' in line else re.sub(r"\^TMP(\()?", place, line)


# After TPLOCK on a file, GT.M takes the next LOCK for a nested one. `forget` is that LOCK.
STEP = """\
step(line) new $etrap set $etrap="do failed" xecute line
 quit
failed write $piece($ecode,",",2) set $ecode="" do forget
 quit
forget new $etrap set $etrap="set $ecode=""\"\"" lock -^None
 quit
"""


def transaction_line(random, other_line):
    """A whole transaction, with levels, rollbacks and restarts. An error in one step undoes nothing."""
    start = random.choice(["()", "(v)", "(v,w)", "*", "():serial"])
    steps, level = [f'tstart {start} write "<",$trestart,$data(v),$data(w),$test,$reference'], 1
    for _ in range(random.randrange(1, 12)):
        kind = random.randrange(12)
        if kind == 0:
            steps.append("tstart ()")
            level += 1
        elif kind == 1 and level > 1:
            steps.append("tcommit ")
            level -= 1
        elif kind == 2 and level > 1:
            target = random.randrange(1, level)
            steps.append(f"trollback {random.choice([target, target - level])} write $reference")
            level = target
        elif kind == 3 and level == 1:
            # On a file, a third try may restart by itself, and a deeper restart forgets the old locks.
            steps.append("trestart:'$trestart ")
        else:
            steps.append(f'do step^step("{quoted(other_line(random))}") write ";"')
    end = random.choice(["trollback ", " ".join(["tcommit "] * level), " ".join(["tcommit "] * level)])
    return f'{" ".join(steps)} write $tlevel,">" {end} write $tlevel,$trestart'


def silenced(code):
    """Adds to the variable `said` what it would have written, since output would end a run."""
    def gather(match):
        text, depth, is_quoted = "", 0, False
        for character in match[1]:
            is_quoted ^= character == '"'
            depth += 0 if is_quoted else (character == "(") - (character == ")")
            text += "_" if character == "," and not depth and not is_quoted else character
        return f"set said=said_{text}"

    return re.sub(r"write (\S+)", gather, code)


def silent_line(random, with_transactions):
    """Many steps and then one output. It needs STEP, silenced too."""
    def step(random):
        return random.choice([data_line, data_line, data_line, variable_line, lock_line])(random)

    def part():
        if with_transactions and random.random() < .3:
            return transaction_line(random, step)
        return f'do step^step("{quoted(step(random))}")'

    return silenced(" ".join(part() for _ in range(random.randrange(1, 8)))) + ' write said set said=""'
