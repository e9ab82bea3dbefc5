#!/usr/bin/python3
"""exp.py 'k=v,k=v' ... -- run.py options. Keys persist until 'reset'."""
import sys, os, mmap, struct, re, time
from pathlib import Path
import run
from testbed import Setup, GIB
from results import *
args=sys.argv[1:]; i=args.index('--') if '--' in args else len(args)
phases=args[:i]; tb=run.make_testbed(run.make_parser().parse_args(['reference']+args[i+1:]))
f=os.open('/dev/shm/hr-knobs',os.O_RDWR|os.O_CREAT); os.ftruncate(f,65536); K=memoryview(mmap.mmap(f,65536)).cast('q')
for j in range(len(K)): K[j]=0
KN={'step':(1,25),'recv':(2,128),'send':(3,192),'byield':(4,0),'force':(5,0),'grace':(6,0),'self':(7,0),'batch':(8,0),'k9':(9,0),'k10':(10,0),'k11':(11,0),'k12':(12,0)}
def cpus(t):
    r=[]
    for p in t.split('+'):
        a,_,b=p.partition('-'); r+=range(int(a),int(b or a)+1)
    return r
try:
    array,session=tb.acquire_array(Setup(cpu_count=int(os.environ.get('CPUS',32)),up_arguments=os.environ.get('UP','').split()))
    T=[]
    for name,pid in (array.get_pids()|{'bench':session.pid}).items():
        for p in sorted(Path(f'/proc/{pid}/task').iterdir(),key=lambda p:int(p.name)):
            c=(p/'comm').read_text().strip(); role=re.sub(r'-\d+$','',c)
            if role in('worker','network','log','bench','strips','objects','background','transfer','upload','uploads'): T.append((role,name,int(p.name),os.sched_getaffinity(int(p.name))))
    for text in phases:
        o=dict(x.split('=') for x in text.split(',') if x)
        for k,(j,d) in KN.items(): K[j]=int(o.get(k,d))
        # ROLE=LIST: all on the list; ROLE=/LIST: one each in rotation; ROLE=~LIST: original plus list; L: own log CPU
        remap=dict(tuple(map(int,x.split('>'))) for x in o.get('map','').split('+') if x)
        n={}; mask=0; logcpu={}
        for role,name,tid,orig in sorted(T,key=lambda t:t[0]!='log'):
            k=n[role]=n.get(role,-1)+1; s=set()
            for part in o.get(role,o.get('all','~') if role not in('worker','network','log','bench') else '~').split('|'):
                if part=='~': s|={remap.get(c,c) for c in orig}
                elif part=='L': s|=logcpu[name]
                elif part[0]=='/': l=cpus(part[1:]); s.add(l[k%len(l)])
                else: s|=set(cpus(part))
            os.sched_setaffinity(tid,s)
            if role=='log': logcpu[name]=s
            if role in('worker','network','log','bench'):
                for c in s: mask|=1<<c
            else: os.sched_setscheduler(tid,int(o.get('pol',0)),os.sched_param(0))
        K[0]=mask if o.get('coop','1')=='1' else 0
        r=int(o.get('r',250)); d=int(o.get('d',2))
        for j in range(128,4096): K[j]=0
        m0=array._fetch_metrics('drive')['drive_log_written_bytes_total']
        ph=session.run_phase(({'rate':r*1000} if r else {'queue-depth':2048})|{'duration':f'{d}s'}|({'protocol':'nvme'} if 'nvme' in o else {}))
        ex={'busy':[round(K[128+8*x]/d/1e9,1) for x in(1,2,3,4)],'longyield':[round(K[129+8*x]/d/1e9,2) for x in(1,2,3)],
            'bg':[f"{r.split('/')[1][:3]}{sum(c.values()):.1f}" for r,c in sorted(ph['thread_cpus'].items()) if sum(c.values())>.1 and r.split('/')[1] not in('worker','network','log','bench')]}
        st=sorted(((K[1024+j],j) for j in range(1024) if K[1024+j]),reverse=True)[:6]
        if st: ex['steps']=[f'{j//32}>{j%32}:{v/d/1e9:.2f}/{v//K[2048+j]//1000}us' for v,j in st]
        ex['p99s']=[s['p99_us'] for s in ph['timeline'][:d]] if r else [s['reply_count']//1000 for s in ph['timeline'][:d]]
        ex['lb']=round((array._fetch_metrics('drive')['drive_log_written_bytes_total']-m0)/ph['write_latency_us']['count'])
        v=get_column_values(ph)
        if 'steps' not in o: ex.pop('steps',0)
        print(phases.index(text),r,v[1]//1000,*v[2:5],f'dl{v[8]} wa{v[10]} tr{v[12]} st{v[13]}',*map(format_value,ex.values()),'' if os.environ.get('SHORT') else text,flush=True)
finally:
    tb.remove_array(); os.unlink('/dev/shm/hr-knobs')
