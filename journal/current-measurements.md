# Measurements after the scheduler, the write cache and the slot file

[Benchmarking](../docs/benchmarking.md) explains the columns. Latencies are in us.

## Machine B: c37f8cf alternated with a5c42ec

    benchmarks/run.py --server-binary PATH database:6 database-nvme:6 database-shared:6 reference:20 store-pause-5s peak:8

Both used c37f8cf's scripts and load generator. Our timeout of 150 s per run was too short. It interrupted every run of c37f8cf before
`store-pause-5s` had a result, so the peaks were not compared. Only run 3 of a5c42ec is known to have finished the final read-back of its
second array. The database lines omit `read_p50` and `read_in_backup`.

```
scenario offered achieved p50 p99 p99.9 max second volume delay cpu wa absorbed trend stolen
# a5c42ec, run 1
database 125000 120825 5695 991231 1089535 1098331 1376255 1392639 354303 193 1.04 2 -10 0.6 read_p99=1269759 commit_to_16k=987135 commit_over_16k=999423 commit_in_checkpoint=921599 commit_in_backup=14975 bulk_mb_per_s=331 one_backup_mb_per_s=60
database-nvme 125000 111235 7647 1957887 2097151 2118125 2088959 2113535 1654783 210 1.2 2 -6 0.73 read_p99=1974271 commit_to_16k=1949695 commit_over_16k=1957887 commit_in_checkpoint=2056191 commit_in_backup=2088959 bulk_mb_per_s=343 one_backup_mb_per_s=48
database-shared 125000 123418 4543 489471 536575 542982 823295 839679 735 197 1.17 2 1 0.58 read_p99=790527 commit_to_16k=491519 commit_over_16k=487423 commit_in_checkpoint=536575 commit_in_backup=22015 bulk_mb_per_s=302 one_backup_mb_per_s=52
reference 250000 250052 843 55039 185343 308380 232447 236543 1671 93 1.37 1 2 1.87
store-pause-5s 250000 249625 2319 5767167 6225919 6283206 6258687 6225919 4325375 96 1.5 1 -29 0.2 unflushed_gb=3.5 catch_up_s=10.8 memory_growth_mb=2033
peak qd2048 362464 3391 37375 86527 125422 47871 88575 - 73 1.5 1 69 0.21
peak qd8192 337249 6367 329727 471039 562826 397311 540671 - 78 1.51 1 -3 0.13
# c37f8cf, run 1
database 125000 119221 2735 1474559 1695743 1721310 1564671 1662975 569343 198 1.02 2 2 0.19 read_p99=1097727 commit_to_16k=1474559 commit_over_16k=1482751 commit_in_checkpoint=1695743 commit_in_backup=24703 bulk_mb_per_s=371 one_backup_mb_per_s=127
database-nvme 125000 116230 15103 1097727 1196031 1241967 1114111 1187839 626687 204 1.17 2 4 0.2 read_p99=1056767 commit_to_16k=1097727 commit_over_16k=1097727 commit_in_checkpoint=1187839 commit_in_backup=913407 bulk_mb_per_s=297 one_backup_mb_per_s=106
database-shared 125000 120000 4479 1941503 2359295 2380224 2277375 2342911 954367 202 1.13 2 -1 0.41 read_p99=1736703 commit_to_16k=1949695 commit_over_16k=1925119 commit_in_checkpoint=2359295 commit_in_backup=113663 bulk_mb_per_s=219 one_backup_mb_per_s=56
reference 250000 250122 731 1631 5343 19688 5663 2623 185 95 1.32 1 -1 0.11
# a5c42ec, run 2
database 125000 116947 5695 1466367 1622015 1635162 1867775 1908735 876543 204 1.05 2 -6 1.46 read_p99=1769471 commit_to_16k=1466367 commit_over_16k=1466367 commit_in_checkpoint=1622015 commit_in_backup=892927 bulk_mb_per_s=358 one_backup_mb_per_s=62
database-nvme 125000 113034 16511 1613823 1736703 1768201 1728511 1744895 1294335 211 1.21 2 5 1.35 read_p99=1638399 commit_to_16k=1613823 commit_over_16k=1622015 commit_in_checkpoint=921599 commit_in_backup=1720319 bulk_mb_per_s=293 one_backup_mb_per_s=23
database-shared 125000 123902 4703 130559 270335 294259 528383 843775 1007 196 1.17 2 4 1.1 read_p99=495615 commit_to_16k=132095 commit_over_16k=127487 commit_in_checkpoint=260095 commit_in_backup=18687 bulk_mb_per_s=297 one_backup_mb_per_s=52
reference 250000 249902 683 1399 3215 9906 2815 2111 143 92 1.33 1 -1 0.28
store-pause-5s 250000 247065 3359 6160383 6455295 6498006 6488063 6455295 4718591 97 1.51 1 -29 0.14 unflushed_gb=3.5 catch_up_s=10.7 memory_growth_mb=2094
peak qd2048 371647 3119 39167 99839 158492 54527 100351 - 71 1.49 1 66 0.06
peak qd8192 348911 6783 250879 462847 686133 315391 589823 - 76 1.5 1 1 0.14
# c37f8cf, run 2
database 125000 116567 9023 1875967 2031615 2048089 1875967 2015231 925695 203 1.02 2 -1 0.7 read_p99=1548287 commit_to_16k=1875967 commit_over_16k=1875967 commit_in_checkpoint=2031615 commit_in_backup=880639 bulk_mb_per_s=286 one_backup_mb_per_s=93
database-nvme 125000 104572 9407 2998271 3112959 3134203 3063807 3096575 2685646 228 1.16 2 -2 0.77 unsent=35944 read_p99=2981887 commit_to_16k=3014655 commit_over_16k=2998271 commit_in_checkpoint=3096575 commit_in_backup=207871 bulk_mb_per_s=308 one_backup_mb_per_s=130
database-shared 125000 118421 4575 1712127 1966079 2013354 1769471 1916927 745471 205 1.11 2 0 0.5 read_p99=1482751 commit_to_16k=1712127 commit_over_16k=1712127 commit_in_checkpoint=1949695 commit_in_backup=21119 bulk_mb_per_s=287 one_backup_mb_per_s=132
reference 250000 249792 747 2479 6783 15927 4287 3551 229 95 1.33 1 -1 0.55
# a5c42ec, run 3
database 125000 117798 3775 1343487 1548287 1553081 1777663 1794047 782335 200 1.05 2 -1 0.16 read_p99=1622015 commit_to_16k=1343487 commit_over_16k=1343487 commit_in_checkpoint=1548287 commit_in_backup=15103 bulk_mb_per_s=375 one_backup_mb_per_s=42
database-nvme 125000 110283 5535 2162687 2310143 2346809 2310143 2326527 1875967 218 1.22 2 3 0.18 read_p99=2195455 commit_to_16k=2162687 commit_over_16k=2162687 commit_in_checkpoint=2113535 commit_in_backup=2310143 bulk_mb_per_s=382 one_backup_mb_per_s=20
database-shared 125000 123768 3071 577535 663551 669029 954367 966655 579 195 1.18 2 1 0.17 read_p99=892927 commit_to_16k=577535 commit_over_16k=581631 commit_in_checkpoint=659455 commit_in_backup=8447 bulk_mb_per_s=333 one_backup_mb_per_s=72
reference 250000 250060 643 1127 1815 5590 1367 1399 135 92 1.33 1 0 0.03
store-pause-5s 250000 245181 2431 5898239 6160383 6222285 6193151 6160383 4423679 98 1.51 1 -34 0.11 unflushed_gb=3.5 catch_up_s=9.1 memory_growth_mb=2350
peak qd2048 371769 3599 31743 79359 185153 37631 80383 - 72 1.5 1 178 0.14
peak qd8192 330449 7359 274431 471039 688379 399359 630783 - 81 1.52 1 -66 0.2
# c37f8cf, run 3
database 125000 121907 3983 1482751 1753087 1894409 1499135 1654783 391167 192 1.01 2 0 0.1 read_p99=1089535 commit_to_16k=1482751 commit_over_16k=1482751 commit_in_checkpoint=1736703 commit_in_backup=43263 bulk_mb_per_s=381 one_backup_mb_per_s=136
database-nvme 125000 124421 4607 444415 610303 738392 475135 643071 515 196 1.18 2 4 0.03 read_p99=366591 commit_to_16k=444415 commit_over_16k=446463 commit_in_checkpoint=593919 commit_in_backup=67071 bulk_mb_per_s=392 one_backup_mb_per_s=155
database-shared 125000 119513 1679 1998847 2244607 2289212 1990655 2211839 888831 206 1.16 2 -2 0.01 read_p99=1671167 commit_to_16k=1998847 commit_over_16k=1998847 commit_in_checkpoint=2244607 commit_in_backup=17663 bulk_mb_per_s=397 one_backup_mb_per_s=188
reference 250000 250244 723 3375 17663 62632 16511 18815 204 96 1.33 1 -1 0.1
```

## Machine A: 083cb1d

    benchmarks/run.py reference:60 forwarded:6 pause-two-drives:6 peak:6 store-pause-5s --timeline
    benchmarks/run.py database:6 database-shared:6 database-nvme:6 database-shared-nvme:6 controller-killed:12 --timeline

All data verified. The order of the first command was a mistake: `peak` left 4.8 GiB unflushed, so the pause stalled writes at 9 GiB. It was
not repeated on a new array. Two results are unexplained: unflushed bytes passed the write buffers' 4 GiB during `peak` with a working
bucket, and the backlog stayed near 8 GiB for 40 s after the pause.

```
scenario offered achieved p50 p99 p99.9 max second volume delay cpu wa absorbed trend stolen
reference 250000 249978 495 1567 25087 85725 56063 3583 67 92 1.39 1 1 0.31 p99_ms=0.9,1.1,1.3,1.4,1.1,56,0.8,0.9,0.8,0.8,0.9,0.9,0.9,1.0,1.0,1.0,0.9,1.2,1.1,0.8,0.8,0.9,0.8,0.8,0.7,0.8,0.8,0.8,0.7,0.8,0.7,0.8,0.7,0.7,0.7,0.7,0.7,0.7,0.7,0.8,1.8,1.6,0.9,0.7,0.7,0.8,0.9,0.8,0.8,0.7,1.6,35,8.1,2.4,22,9.9,19,2.4,3.0,4.3 max_ms=1.9,1.8,2.7,7.9,3.2,86,2.8,4.0,2.7,2.2,5.3,3.1,5.2,4.6,5.3,3.0,5.7,3.5,4.7,3.8,2.6,9.3,2.4,3.7,7.0,3.4,4.7,2.4,1.9,4.3,4.0,5.0,3.0,2.8,2.9,2.0,1.6,2.6,3.8,3.9,7.6,5.3,4.5,3.8,2.2,2.1,2.4,1.9,2.2,1.4,5.4,59,17,20,54,43,43,11,9.2,12 replies_k=250,250,251,251,250,250,250,250,250,250,249,250,248,249,250,250,249,250,250,250,251,250,250,250,250,251,250,250,250,250,250,250,251,250,250,250,249,250,250,250,251,250,250,250,249,250,251,250,250,250,251,249,250,249,251,250,250,250,250,250
forwarded 250000 249954 947 17919 65535 86434 58111 67071 475 98 1.6 1 7 1.35 p99_ms=15,4.4,58,11,14,3.5 max_ms=22,13,86,22,49,5.9 replies_k=251,250,249,250,251,249
pause-two-drives 250000 249840 623 6975 21375 34852 17919 18431 96 97 1.42 1 22 1.5 ratio=4.45 memory_growth_mb=38 events=pauses@0.8 p99_ms=4.4,6.6,6.1,7.3,18,5.3,6.2 max_ms=15,29,15,18,35,21,15 replies_k=250,250,249,249,251,250,250
peak qd2048 304782 2175 89599 518143 1261936 319487 509951 - 81 1.49 1 105 1.45 p99_ms=18,22,319,120,81,147 max_ms=59,1262,900,423,374,424 replies_k=492,411,129,213,325,259
peak qd8192 392582 7743 201727 548863 710537 497663 598015 - 64 1.61 1 807 1.29 p99_ms=330,498,188,165,189,187 max_ms=538,711,382,202,337,341 replies_k=393,310,430,441,373,408
store-pause-5s 250000 227495 366591 20578303 21866046 21866046 21866046 21866046 20054015 108 1.59 1 17 0.71 unsent=918733 unflushed_gb=9.7 catch_up_s=- memory_growth_mb=2321 events=paused@3.0,resumed@8.0 p99_ms=9.8,18,2.0,8.7,4.1,2.4,4588,7733,14483,15532,16318,17084,18557,18481,18525,18175,17695,17564,17433,17170,17537,19530,20363,20418,21866,21860,21714,21684,21365,21234,20840,20272,19005,18009,17009,15991,15008,13959,12976,11993,11009,9961,8978,7963,6980,5964,4981,3981,3113,2245 max_ms=26,41,7.3,33,29,6.8,5455,8148,14626,15609,16602,17084,18557,18495,18525,18175,17698,17593,17453,17254,17537,20078,20363,20418,21866,21860,21714,21684,21414,21282,20874,20272,19009,18009,17009,16009,15009,14009,13009,12009,11009,10009,9009,8009,7009,6009,5009,4009,3287,2430 replies_k=250,250,250,249,251,250,220,13,127,224,167,184,179,223,209,282,232,217,108,107,211,272,379,307,233,201,201,261,237,167,161,267,216,293,295,339,303,273,275,155,153,182,283,280,250,222,210,243,226,289
verified_bytes=8589922304 stop_s=7.2 start_s=37.1 prefill_s=5.2 settle_s=0.9 verify_s=7.6
scenario offered achieved p50 p99 p99.9 max second volume delay cpu wa absorbed trend stolen
database 125000 125009 687 2271 5215 9547 3135 5823 96 180 1.05 2 2 0.11 read_p50=667 read_p99=2207 commit_to_16k=2255 commit_over_16k=2303 commit_in_checkpoint=2399 commit_in_backup=3663 read_in_backup=3615 bulk_mb_per_s=829 one_backup_mb_per_s=443 p99_ms=2.7,3.1,1.4,2.0,1.6,1.6 max_ms=7.5,12,2.7,11,10,7.5 replies_k=125,125,125,125,125,125
database-shared 125000 125123 651 1887 6431 22361 2607 3791 86 188 1.19 2 -6 0.13 read_p50=635 read_p99=1839 commit_to_16k=1879 commit_over_16k=1895 commit_in_checkpoint=4607 commit_in_backup=2159 read_in_backup=2239 bulk_mb_per_s=859 one_backup_mb_per_s=466 p99_ms=2.6,2.1,2.0,1.6,1.5,1.5 max_ms=22,11,20,17,14,9.2 replies_k=125,126,125,126,125,124
database-nvme 125000 125012 747 2559 6879 15588 3615 4863 74 186 1.19 2 0 0.11 read_p50=691 read_p99=2271 commit_to_16k=2239 commit_over_16k=2927 commit_in_checkpoint=2495 commit_in_backup=4127 read_in_backup=4159 bulk_mb_per_s=831 one_backup_mb_per_s=440 p99_ms=3.6,2.5,3.3,1.9,1.8,1.5 max_ms=16,6.2,12,6.0,4.4,4.2 replies_k=125,125,125,125,125,125
database-shared-nvme 125000 124961 711 11135 21375 34952 12031 18175 53 188 1.2 2 3 0.11 read_p50=655 read_p99=2111 commit_to_16k=11071 commit_over_16k=11199 commit_in_checkpoint=21375 commit_in_backup=4831 read_in_backup=4927 bulk_mb_per_s=843 one_backup_mb_per_s=430 p99_ms=4.5,3.4,2.2,2.6,12,8.3 max_ms=25,23,23,20,25,35 replies_k=125,125,125,126,125,125
controller-killed 250000 250144 747 819199 1212415 1356042 1204223 1212415 213 98 1.33 1 -180 0.76 stall_ms=990 unflushed_gb=8.3 replay_s=8.9 rate_after_3s=249838 p99_after_3s=4863 events=failed@0.9,resumed@0.9,replayed@9.8 p99_ms=893,1204,750,138,2.8,4.0,3.6,3.4,4.3,4.9,4.7,3.3 max_ms=1356,1291,819,229,7.2,14,11,13,17,23,11,7.0 replies_k=238,209,291,261,250,251,250,250,250,251,251,250
verified_bytes=17178808320 stop_s=15.2 start_s=84.7 prefill_s=12.4 settle_s=0.4 verify_s=11.9
```

## Two more runs on machine A

The same source, each on a new array. The pause followed 10 s of warm-up, and not an overload.

```
scenario offered achieved p50 p99 p99.9 max second volume delay cpu wa absorbed trend stolen
store-pause-5s 250000 249971 481 1447 5471 21792 5151 2223 71 94 1.46 1 -27 0.02 unflushed_gb=5.4 catch_up_s=10.0 memory_growth_mb=2068
reference 250000 250090 515 1399 6431 35611 8703 3487 83 94 1.38 1 0 0.11
```

## Machine A, with snapshots, encryption and per-volume figures

Every run, in order. Each array passed its final verification. Builds and tests were paused during the phases.

```
scenario offered achieved p50 p99 p99.9 max second volume delay cpu wa absorbed trend stolen
# 385d433
reference 250000 250046 441 663 1103 11508 899 767 40 89 1.4 1 0 0.02
forwarded 250000 249984 563 895 1207 3317 983 1019 46 92 1.43 1 1 0.01
store-pause-5s 250000 249880 445 879 1623 9373 1087 1151 45 91 1.48 1 38 0.02 unflushed_gb=5.4 catch_up_s=4.2 controller_growth_mb=104 drive_growth_mb=1251 events=paused@3.0,resumed@8.0,caught-up@12.2
database 125000 124887 547 1151 1807 3265 1575 1687 56 188 1.11 2 2 0.03 read_p50=543 read_p99=1319 commit_to_16k=1143 commit_over_16k=1175 commit_in_checkpoint=1271 commit_in_backup=1359 read_in_backup=1663 bulk_mb_per_s=1201 one_backup_mb_per_s=855
database-nvme 125000 124794 651 2079 8383 21490 2591 3135 61 192 1.18 2 2 0.02 read_p50=619 read_p99=2079 commit_to_16k=1727 commit_over_16k=2447 commit_in_checkpoint=2271 commit_in_backup=1775 read_in_backup=1839 bulk_mb_per_s=1177 one_backup_mb_per_s=840
snapshots/undisturbed 250000 249989 455 671 1175 5608 751 747 48 87 1.13 1 0 0.04
snapshots 250000 249998 451 671 1367 11125 1103 719 44 91 1.28 1 0 0.06 ratio=1.0 snapshots=5 peak_live_gib=13.4
snapshot-reads/plain qd1 7023 126 283 887 3606 301 283 - - - - 0 0.02
snapshot-reads qd1 7300 121 267 393 1408 279 267 - - - - 0 0.0 read_ratio=0.94 time_ratio=0.96 writes=419866
snapshot-reads/plain qd64 134947 413 711 1319 201277 899 711 - - 1.76 1 -17 0.01
snapshot-reads qd64 126205 451 783 1967 201266 907 783 - - - - 0 0.02 read_ratio=1.1 time_ratio=1.07 writes=419866
snapshot-reads/plain qd1 7311 121 267 923 7902 277 267 - - - - 0 0.02
snapshot-reads qd1 7028 122 291 983 3099 343 291 - - - - 0 0.03 read_ratio=1.09 time_ratio=1.04 writes=419866
snapshot-reads/plain qd64 111437 523 1019 2991 201177 1111 1019 - - - - 0 0.06
snapshot-reads qd64 118720 515 995 2975 4886 1167 995 - - - - 0 0.05 read_ratio=0.98 time_ratio=0.94 writes=419866
snapshot-reads/plain qd1 5642 130 1143 3039 10032 1215 1143 - - - - 0 0.26
snapshot-reads qd1 6390 128 451 2271 3156 975 451 - - - - 0 0.1 read_ratio=0.39 time_ratio=0.88 writes=419866
snapshot-reads/plain qd64 107683 501 2007 4639 201128 2463 2007 - - - - 0 0.2
snapshot-reads qd64 130396 455 1095 3199 9709 1975 1095 - - - - 0 0.1 read_ratio=0.55 time_ratio=0.83 writes=419866
28-drives 250000 250089 505 1975 3743 14807 2607 2575 69 93 1.44 1 0 0.77 requests_per_gb=3649
4000-volumes 250000 249763 527 1615 4191 8099 3007 4159 116 92 1.44 1 -1 0.35 requests_per_gb=3119
cold-map 250000 249957 543 1607 19455 41276 262143 303103 50 82 1.42 1 0 0.18 read_p50=603 read_p99=5247 map_reads_per_read=1.0
undisturbed 250000 249927 447 655 971 12377 735 723 45 90 1.44 2 0 0.02
expand-28 250000 249987 453 687 5919 115886 52223 799 43 87 1.11 2 0 0.02 ratio=1.05 log_moves_s=3.7 rebalance_remaining_mb=0 events=expanded@0.9,logs-moved@4.7
# 80306a2
fill-75 250000 240455 503 7897087 8847359 9079879 9043967 8912895 6717439 106 2.72 1 22 0.35 unsent=217354 requests_per_gb=5105
controller-killed 250000 250058 515 77311 292863 403317 296959 301055 76 99 1.49 1 -759 0.13 stall_ms=361 stored_share=0.94 unflushed_gb=8.5 replay_s=4.3 flushed_s=6.9 catch_up_s=11.8 readable_s=0.4 rate_after_3s=249625 p99_after_3s=1431 events=failed@0.9,resumed@0.9,replayed@5.1,flushed@7.8,caught-up@12.7
controller-and-drives 250000 250172 487 50687 288767 401650 294911 292863 56 99 1.5 1 -914 0.04 stall_ms=363 stored_share=0.93 unflushed_gb=8.5 replay_s=4.1 flushed_s=6.2 catch_up_s=9.6 readable_s=0.35 rate_after_3s=249454 p99_after_3s=5727 events=failed@0.9,resumed@0.9,replayed@4.9,flushed@7.0,caught-up@10.5
controller-and-store 250000 249866 451 8959 157695 275810 163839 143359 39 94 1.5 1 -231 0.02 stall_ms=178 stored_share=0.94 unflushed_gb=8.5 paused_s=3.8 replay_s=7.5 flushed_s=9.9 catch_up_s=- readable_s=0.27 rate_after_3s=248756 p99_after_3s=24575 events=failed@0.9,resumed@4.7,replayed@8.4,flushed@10.8
cold-map 250000 249957 481 771 1039 3833 1287 1319 36 82 1.43 1 0 0.01 read_p50=523 read_p99=1071 map_reads_per_read=1.0
4000-volumes 250000 249950 467 811 1327 3786 1011 1479 75 91 1.44 1 0 0.0 requests_per_gb=3100
28-drives 250000 250072 453 735 2879 34947 5343 919 46 92 1.44 1 0 0.11 requests_per_gb=3656
reference 250000 250153 479 1471 3583 15002 3359 1879 63 91 1.4 1 0 0.47
pause-two-drives 250000 249776 511 1695 9279 27586 5823 6943 75 94 1.44 1 -3 0.48 ratio=1.15 memory_growth_mb=3 events=pauses@0.9
undisturbed 250000 250007 473 1423 3407 6906 2023 2767 91 87 1.01 1 0 0.14
disks-hung 250000 250058 489 1135 3215 6994 2079 1727 73 92 1.49 1 -28 0.29 ratio=0.8 memory_growth_mb=243 events=frozen@0.9,unfrozen@7.3
disks-slow 250000 250154 497 1567 4191 10113 2703 2767 74 93 1.46 1 -22 0.41 ratio=1.1 memory_growth_mb=514 events=frozen@0.9,unfrozen@7.2
backlog-throttled/4k 5000 4967 471 2511 5151 9828 3983 3583 56 - 1.02 1 5 0.9 read_p50=487 read_p99=2511 ratio=1.07 read_ratio=1.02
backlog-throttled/256k 400 382 915 4015 11614 11614 4159 4362 170 - 1.02 1 5 0.9 read_p50=815 read_p99=3087 ratio=1.14 read_ratio=0.95
backlog-throttled-nvme/4k 5000 4990 471 2831 8031 13790 4767 3455 43 - 1.44 1 1 1.14 read_p50=485 read_p99=2783 ratio=1.65 read_ratio=1.8
backlog-throttled-nvme/256k 400 397 971 5695 8752 8752 6367 9966 1503 - 1.44 1 1 1.13 read_p50=783 read_p99=4863 ratio=2.74 read_ratio=1.8
reference 400000 400203 715 96767 489471 1063575 921599 937983 455 63 1.44 1 -8 0.14
undisturbed 250000 250112 479 891 2911 8692 3023 1167 71 93 1.44 2 0 0.14
expand-21 250000 249980 515 1015 28927 117897 22911 1455 70 89 1.15 2 0 0.04 ratio=1.14 log_moves_s=4.6 rebalance_remaining_mb=1110 events=expanded@0.9,logs-moved@5.5
snapshot-reads/plain qd1 7122 123 273 429 1061 279 273 - - - - 0 0.01
snapshot-reads qd1 7097 125 277 543 3810 291 277 - - - - 0 0.01 read_ratio=1.01 time_ratio=1.0 writes=390547
snapshot-reads/plain qd64 138900 435 859 1343 3671 975 859 - - 1.02 0 -16 0.02
snapshot-reads qd64 146492 421 751 991 2331 823 751 - - - - 0 0.01 read_ratio=0.87 time_ratio=0.95 writes=390547
snapshot-reads/plain qd1 7008 124 289 603 4306 299 289 - - - - 0 0.02
snapshot-reads qd1 7236 123 273 487 1442 277 273 - - - - 0 0.01 read_ratio=0.94 time_ratio=0.97 writes=390547
snapshot-reads/plain qd64 134415 451 895 1799 8761 1127 895 - - - - 0 0.02
snapshot-reads qd64 137649 439 931 1631 4858 1207 931 - - - - 0 0.01 read_ratio=1.04 time_ratio=0.98 writes=390547
snapshot-reads/plain qd1 7068 122 291 719 3978 313 291 - - - - 0 0.02
snapshot-reads qd1 7296 122 273 365 1128 279 273 - - - - 0 0.0 read_ratio=0.94 time_ratio=0.97 writes=390547
snapshot-reads/plain qd64 142576 431 767 1351 3888 807 767 - - - - 0 0.01
snapshot-reads qd64 136340 451 739 1383 3302 767 739 - - - - 0 0.01 read_ratio=0.96 time_ratio=1.05 writes=390547
database 125000 124771 627 22015 49151 119468 47103 72703 126 189 1.09 2 -1 0.06 read_p50=635 read_p99=24319 commit_to_16k=22015 commit_over_16k=22143 commit_in_checkpoint=37119 commit_in_backup=18175 read_in_backup=18175 bulk_mb_per_s=941 one_backup_mb_per_s=627
database-shared 125000 125200 667 4607 20351 51290 19071 19199 94 196 1.2 2 0 0.11 read_p50=675 read_p99=5567 commit_to_16k=4639 commit_over_16k=4575 commit_in_checkpoint=9663 commit_in_backup=6591 read_in_backup=6783 bulk_mb_per_s=911 one_backup_mb_per_s=609
database-nvme 125000 125025 667 2287 21503 38908 5151 6687 70 195 1.21 2 -1 0.01 read_p50=643 read_p99=2191 commit_to_16k=1927 commit_over_16k=2719 commit_in_checkpoint=2591 commit_in_backup=1815 read_in_backup=2271 bulk_mb_per_s=1088 one_backup_mb_per_s=749
database-shared-nvme 125000 124923 731 20735 48895 61168 47103 48383 79 193 1.21 2 -1 0.07 read_p50=703 read_p99=17023 commit_to_16k=16511 commit_over_16k=26239 commit_in_checkpoint=18559 commit_in_backup=30335 read_in_backup=26751 bulk_mb_per_s=961 one_backup_mb_per_s=624
https 250000 249972 481 915 2559 7772 2175 1159 61 97 1.44 1 0 0.04 requests_per_gb=3074
store-slow 250000 241930 463 3653631 4816895 4961242 4915199 4849663 2801663 95 1.49 1 43 0.02 unsent=30045 peak_unflushed_gb=2.4 peak_disk_share=0.99
400-hosts connected_hosts=400 requested_queues=64
```

## Machine B: the peak of 717d4c1 alternated with a5c42ec

    benchmarks/run.py fill-53:40 --warm-up 10 --load queue-depth=2048 [--set encryption.key_file=]

| Round | a5c42ec | Encrypted | Not encrypted | Stolen CPUs |
|---|---|---|---|---|
| 1 | 275,280 | 278,777 | 351,106 | 2.33, 0.80, 0.09 |
| 2 | 356,121 | 359,583 | 361,571 | Up to 0.01 |
| 3 | 386,798 | 375,502 | 365,400 | Up to 0.01 |
| 4 | 359,395 | 334,958 | 348,782 | Up to 0.02 |
| 5 | 362,533 | 324,720 | 351,297 | Up to 0.03 |
