"""Seeded random routines that print, import, link and stamp between their reads and writes."""

from random import Random

from m_programs import quoted

INPUT = "".join(f"line {i} {'z' * (i * 7 % 90)}\n" for i in range(900)) + "no end"
PARTS = {f"part{n}": f"part{n}(x) ; Part {n}\n set ^G(3,x#3)=x quit x+{n}\n" for n in range(12)}
SCRATCH = ["^TMP($job", '^TMP("X",$job', "^UTILITY($job"]
SHARED = ["^G(1", "^G(2"]
COPIER = 'open "copier":(command="cat >>copied":writeonly)::"pipe"'
RARE = [
    'zsystem "echo child"', "hang .001", "if $zut", "for j=1:1:50000 set z=j*j",
    "lock +^G(i#2)", "lock", "lock +^G(1):0 write $test",
    "write 1/(i-i)", "write ^G(99)", "write undefined", 'set $ecode=",U1,"', 'open "absent":readonly',
    'set d=$io,f="own" open f:newversion use f write i,v,! close f open f use f read z close f use d write z',
    'set d=$io,f="echo" open f:(command="cat")::"pipe" use f write i,! read z close f use d write z',
    'set d=$io,f="grows" open f:newversion close f zsystem "echo 1 >grows" open f:readonly use f read z'
    ' set ^G(4)=z zsystem "echo 2 >>grows" read y close f use d write z,y']


class Report:
    def __init__(self, random: Random) -> None:
        self.random = random
        self.roots = SCRATCH * random.choice([1, 6]) + SHARED

    def node(self, *last: str) -> str:
        subscripts = self.random.choices(["1", "2", '"a"', "i"], k=self.random.randint(1, 2))
        return ",".join([self.random.choice(self.roots), *subscripts, *last]) + ")"

    def value(self) -> str:
        return self.random.choice(['"a^b"', "i", "$extract(v,1,20)", "$x_$y", "$justify(i,300)"])

    def output(self) -> str:
        choose = self.random.choice
        return choose([
            f"write {self.value()}", f'write $get({self.node()},"-"),!', f"write $data({self.node()})",
            "write !", "write #", "write ?40,i", "write *65", "write $x,$y,$test,$zeof,$za", "zwrite i,v",
            f'write $justify("w",{choose([70, 200, 3000, 5000, 20000])}),!',
            f"for j=1:1:{choose([5, 30, 400])} write j,$get({self.node()}),! set {self.node('j#4')}=j"])

    def data(self) -> str:
        return self.random.choice([
            *[f"set {self.node()}={self.value()}"] * 4, f"kill {self.node()}", f"zkill {self.node()}",
            f"set v=$get({self.node()})", f"set v=$increment({self.node('9')})", "if $horolog",
            f'set $piece({self.node()},"^",2)={self.value()}', f"merge {self.node('7')}={self.node('8')}",
            f"set a(i#3)=i merge {self.node('6')}=a", f"kill a merge a={self.node()} set v=$data(a)"])

    def device(self) -> str:
        return self.random.choice([
            *["use $principal"] * 4, 'use "log"', 'use "copier"', "use $principal:(width=20:wrap)",
            "use $principal:nowrap", 'close "log" open "log":append use "log"'])

    def importing(self) -> str:
        code = self.random.choice([
            "read:'$zeof v", "read:'$zeof v#5", "read:'$zeof *v", "read:'$zeof v:60",
            f"for j=1:1:{self.random.choice([3, 300])} quit:$zeof  read v set {self.node('j#5')}=v",
            'use "input":rewind read v', f'use "input":seek="{self.random.randrange(3000)}" read v'])
        return f'set d=$io use "input" xecute "{quoted(code)}" set z=$zeof_$za_$zkey use d write z,v'

    def linking(self) -> str:
        part = self.random.choice(list(PARTS))
        return self.random.choice([f"set v=$$^{part}(i)", f"set v=$text(+1^{part})", "set v=$text(+1^none)"])

    def rare(self) -> str:
        return self.random.choice(RARE)

    def step(self) -> list[str]:
        count = self.random.randint(1, 4)
        if self.random.random() < .1:
            kinds = self.random.choices([self.output, self.data, self.linking], [3, 15, 1], k=count)
            return ["tstart ()", *(kind() for kind in kinds), self.random.choice(["tcommit", "trollback"])]
        kinds = [self.output, self.data, self.device, self.importing, self.linking, self.rare]
        return [kind() for kind in self.random.choices(kinds, [12, 15, 2, 3, 1, 2], k=count)]

    def routine(self, steps: int) -> str:
        """It ends by printing all that it has stored."""
        roots = ",".join(f"$name({root}))" for root in SCRATCH + SHARED)
        lines = [f'report set (i,v)=0 open "log":newversion,"input":readonly {COPIER}',
                 f' for i=1:1:{steps} do @("step"_i)',
                 f" use $principal for root={roots} kill a merge a=@root zwrite:$data(a) a",
                 ' close "copier":timeout=60 set ^TMP($job)=1 write "end" set ^TMP($job)=2',
                 " " + self.random.choice(["halt", "quit", "zhalt 3", "zgoto 0"]),
                 'caught trollback:$tlevel  write $piece($ecode,",",2) set $ecode="" quit']
        for number in range(1, steps + 1):
            lines += [f'step{number} new $etrap set $etrap="do caught"',
                      *(" " + line for line in self.step()), " quit"]
        return "\n".join(lines) + "\n"
