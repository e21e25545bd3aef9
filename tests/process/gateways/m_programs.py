"""Seeded random lines of M, each of which writes what it saw."""

import os
from pathlib import Path

# The tests run on YottaDB if $gtm_dist is its folder. Only it has a reverse $QUERY.
QUERY_DIRECTIONS = ["", ",-1"] if Path(os.environ.get("gtm_dist", "/"), "yottadb").exists() else [""]

SUBSCRIPTS = ["0", "1", "2", "10", "-1", "-1.5", ".5", "1E20", "-1E-30", "999999999999999999",
              '"01"', '"1.0"', '"a"', '"ab"', '"A"', "$char(0)", "$char(1)", "$char(1,1)", "$char(255)",
              "$char(255,255)"]
VALUES = ['""', '"x"', "7", "-2.5", '"3 apples"', '"a^b^c"', "$char(0,1,255)", '$justify("z",3000)']
AMOUNTS = ["1", "-3", "2.5", '"4abc"', '""']
# In the tests' directories ^TMP is local, and ^Other may have a remote region of its own.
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


def lock_line(random, guarded=True):
    # Without the guards, a list over two regions can fail with a short timeout (docs/gtm-port.md).
    region = random.choice([LOCKS, LOCKS + OTHER_LOCKS * 2 if guarded else LOCKS, OTHER_LOCKS])
    names = f"({','.join(random.sample(region, random.randrange(1, 4)))})"
    name = random.choice(region)
    timeout = random.choice(["0", "0", "0", "0.02"])
    return random.choice([
        f"lock +{name}:{timeout} write $test", f"lock +{name}:0 write $test",
        f"lock +{names}:{timeout} write $test", f"lock +({name},{name}):0 write $test",
        f"lock {names}:{timeout} write $test", f"zallocate {name}:{timeout} write $test",
        f"lock -{name}", f"lock -{name}", f"lock -{names}", f"zdeallocate {name}", "lock", "zdeallocate",
    ])
