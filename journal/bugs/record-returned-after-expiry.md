# A query returned a record after its expiry was acknowledged

`go test -race -count=1 ./test/chaos` failed in two of three runs at `029fa5b`. One failure was `TestFaultSchedule` with `-chaos.seed=1`; the output of the other was not kept.
An `expire` of members 0, 2 and 3 succeeded, and a query 112 ms later still returned member 3. The delete and the get that follow are consistent with the expiry, so only that query is inconsistent, which points to the server. The first suspect, not confirmed, is the correction of an [early search](../measurements/large-query-stages.md#early-search).

```
ordered=true  [63.913946, 63.920463] get writer=250160 members=0000 fields=0000 removes_second_key=false -> success count=0 rows=[{1 [248156 248199 248199 248199] 0} {2 [248156 248199 248199 248199] 1} {3 [249835 248199 248199 248199] 1}]
ordered=true  [63.920488, 63.924246] expire writer=250167 members=1101 fields=0001 removes_second_key=false -> success count=2 rows=[{1 [248156 248199 248199 248199] 0} {2 [248156 248199 248199 248199] 1} {3 [249835 248199 248199 248199] 1}]
ordered=true  [63.945200, 63.952649] upsert writer=250607 members=1000 fields=0001 removes_second_key=false -> success count=0 rows=[]
ordered=true  [63.966364, 63.968607] delete writer=250637 members=0100 fields=0001 removes_second_key=true -> success count=0 rows=[]
ordered=true  [63.974794, 63.978587] get writer=250651 members=0000 fields=0000 removes_second_key=false -> success count=0 rows=[{1 [248156 248199 248199 248199] 0} {3 [250607 0 0 0] 0}]
ordered=true  [63.978615, 63.981795] expire writer=250662 members=1101 fields=0001 removes_second_key=false -> success count=1 rows=[{1 [248156 248199 248199 248199] 0} {3 [250607 0 0 0] 0}]
ordered=false [64.094089, 64.101025] query writer=251432 members=0000 fields=0000 removes_second_key=false -> success count=0 rows=[{1 [248156 248199 248199 248199] 0} {3 [250607 0 0 0] 0}]
ordered=false [64.130744, 64.152532] delete_where writer=251501 members=1110 fields=0101 removes_second_key=false -> success count=1 rows=[]
ordered=false [64.166255, 64.170494] get writer=251760 members=0000 fields=0000 removes_second_key=false -> success count=0 rows=[]
ordered=false [64.234189, 64.235843] update writer=252284 members=0001 fields=1000 removes_second_key=true -> success count=0 rows=[]
ordered=false [64.238146, 64.240002] get writer=252295 members=0000 fields=0000 removes_second_key=false -> success count=0 rows=[]
ordered=false [64.277937, 64.281048] get writer=252361 members=0000 fields=0000 removes_second_key=false -> success count=0 rows=[]
ordered=false [64.281087, 64.285581] expire writer=252367 members=1111 fields=0001 removes_second_key=false -> success count=0 rows=[]
ordered=false [64.297556, 64.299846] update writer=252596 members=1100 fields=1011 removes_second_key=false -> success count=0 rows=[]
ordered=false [64.431116, 64.433583] add writer=253415 members=1100 fields=1111 removes_second_key=false -> success count=0 rows=[]
```
