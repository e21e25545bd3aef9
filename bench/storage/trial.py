import os, sys, glob, json, collections
T = []
for p in glob.glob('/proc/[0-9]*'):
    try:
        c = open(p + '/cmdline').read().split('\0')
        if not c[0].endswith('larch'): continue
        for t in os.listdir(p + '/task'):
            n = open(f'{p}/task/{t}/comm').read().strip()
            if c[1] == 'bench': n = 'checker' if t == p[6:] else 'clinic'
            elif n == 'larch': n = c[1]
            T.append((int(t), n, int(open(f'{p}/task/{t}/schedstat').read().split()[1])))
    except OSError: pass
way = sys.argv[1]
if way == 'report':
    b = json.load(open('/dev/shm/before')); d = collections.Counter()
    for t, n, w in T: d[n] += w - b.get(str(t), 0)
    print('R', *sys.argv[2:], ' '.join(f'{n} {w // 10**6}' for n, w in d.most_common(6)))
else:
    open('/dev/shm/pause', 'w').write(sys.argv[2] if len(sys.argv) > 2 else '2')
    for t, n, w in T:
        bg = n in ('walker', 'rocksdb:low', 'rocksdb:high', 'checker')
        try:
            os.sched_setaffinity(t, range(32) if way != 'pin' else range(22, 32) if bg else range(22))
            os.sched_setscheduler(t, os.SCHED_IDLE if bg and way == 'idle' and n != 'checker' else os.SCHED_OTHER, os.sched_param(0))
        except OSError: pass
    json.dump({t: w for t, n, w in T}, open('/dev/shm/before', 'w'))
