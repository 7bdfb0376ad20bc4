# CPU and latency of two builds, by turns: python3 trial.py OLD_BINARY NEW_BINARY
import subprocess,sys,json,http.client,os,time,statistics as st,glob
bins={'old':sys.argv[1],'new':sys.argv[2]}; port={'old':24500,'new':24600}
def cpu(pids):
    t=0
    for p in pids:
        for task in glob.glob(f'/proc/{p}/task/*'):
            try:
                t+=int(open(task+'/schedstat').read().split()[0]); t+=cpu(open(task+'/children').read().split())
            except OSError: pass
    return t
C={};P={}
def ask(n,sql,**k):
    C[n].request('POST','/v1/query',json.dumps(dict(sql=sql,**k))); r=C[n].getresponse(); b=r.read(); assert r.status==200,b; return b
try:
  for n,b in bins.items():
    subprocess.run([b,'cluster','up','--dir',f'trial-{n}','--nodes','3','--base-port',str(port[n])],check=True,stdout=subprocess.DEVNULL)
    P[n]=[x['pid'] for x in json.load(open(f'trial-{n}/cluster.json'))['nodes']]
    C[n]=http.client.HTTPConnection('127.0.0.1',port[n]+1)
    ask(n,"create table r(meter_id bigint not null,district text not null,tariff text,ts timestamp not null,kwh decimal(12,3)) with (time_column='ts',cluster_by='district')")
    for s in range(480):
        body='meter_id,district,tariff,ts,kwh\n'+''.join(f'{s%10*2000+m},d{s%10},t{m%5},2027-01-01 {s//20:02}:{s//10%2*30:02}:00,{(m*7+s)%999/100}\n' for m in range(2000))
        C[n].request('PUT',f'/v1/tables/r/batches/p{s%10}/{s}',body,{'content-type':'text/csv'}); r=C[n].getresponse(); r.read(); assert r.status==200
  time.sleep(4)
  Q={'Q1':("select date_trunc('hour',ts),count(*),sum(kwh),avg(kwh),stddev_samp(kwh),approx_count_distinct(meter_id),approx_quantile(kwh,0.5),approx_quantile(kwh,0.99) from r where district='d3' and ts>='2027-01-01' group by 1 order by 1",True,150),
  'count':("select count(*) from r",True,150),
  '240 rows':("select district,date_trunc('hour',ts),count(*),sum(kwh),avg(kwh),min(kwh),max(kwh) from r group by 1,2 order by 1,2",True,100),
  'first tariff':("select tariff,avg(kwh),max(kwh) from r where kwh>1 group by 1",False,5),
  'first upper':("select upper(tariff),count(*) from r where district like 'd%' group by 1",False,5),
  'first regex':("select count(*) from r where tariff||district ~ '^t[12]d'",False,5),
  'first meters':("select meter_id,sum(kwh) from r group by 1",False,3)}
  for name,(sql,cache,N) in Q.items():
    res={n:([],[]) for n in bins}
    for rep in range(8):
      for n in bins:
        c=cpu(P[n]);L=[]
        for i in range(N): t=time.perf_counter(); ask(n,sql,cache=cache); L.append(time.perf_counter()-t)
        if rep: res[n][0].append((cpu(P[n])-c)/N/1e6); res[n][1].extend(L)
    print(f'{name:14}',*[f'{n}: cpu {st.median(a):.3f} ms, p50 {st.median(l)*1e3:.2f} ms |' for n,(a,l) in res.items()],flush=True)
finally:
  for n,b in bins.items(): subprocess.run([b,'cluster','down','--dir',f'trial-{n}'],stdout=subprocess.DEVNULL); subprocess.run(['rm','-rf',f'trial-{n}'])
