# The host's timeouts at failover

## Problem

The target is a stall under 10 s with the kernel's default timeouts, and under 5 s with recommended ones. The array's own
takeover is not the limit: it ends about 1 s after a controller freezes. The host keeps its I/O on a silent path until a
keep-alive times out.

## The wrong guess

We expected at most 1.5 x KATO + 1 s, where KATO is the keep-alive timeout: half a period until the next keep-alive, one
period for it to expire, and timer rounding. That is 8.5 s at the default of 5 s, and 4 s at the 2 s that we recommended.
The first run on Debian's Linux 6.1.197 gave 11.7 s and 5.1 s. A trace in the guest, at the default KATO:

| Time, s | Event |
|---|---|
| 14.87 | The controller is frozen. |
| 15.30 | The host sends it a keep-alive. |
| 15.77 | The other controller has taken over, and sends an ANA notice. |
| 20.31 | The keep-alive times out: `starting error recovery`. |
| 25.53 | **The same keep-alive times out again**, and only now are the requests cancelled. |
| 25.79 | I/O has resumed. |

The source of Debian's 6.1.197 confirms it. `nvme_keep_alive_work` sends the keep-alive with the blocking `blk_execute_rq`.
Its first timeout only starts error recovery, whose first step is to wait for that work. `nvme_tcp_timeout` completes the
request at its second timeout, and only then are the I/O queues cancelled. The next keep-alive leaves up to half a
period after the failure, so the stall is 2 to 2.5 x KATO, plus the rounding of two timers.

## Options

| Option | Result |
|---|---|
| Tell the host through the surviving controller | It already learns that the other path is optimized. In the source, every notice acts on the controller that sent it: a rescan, an ANA update, or a reset of that controller. Requests in flight on the other path stay there. |
| A finer keep-alive granularity (KAS) | The host only checks that it is not 0. The timeout comes from its connect options alone. |
| Traffic-based keep-alive (TBKAS) | It was already off, and turning it on does not help: the keep-alive is then sent only after a period without completions. |
| Make error recovery start before the first timeout | That takes a socket state change, or another request that expires. A silent path delivers no reset, the host sets no TCP timeout, and the other requests have 30 and 60 s. |
| Delay each keep-alive reply, so that one is already old when the controller fails | Built and measured below. Rejected. |
| Recommend `--keep-alive-tmo=1` | Chosen. A controller that stalls for 1 s loses its paths, but its peer declares it failed after the same time. The target waits 5 s more than KATO, so it does not drop a host that is late. |

Linux 6.1 with its default timeouts, the link cut at a random time, on a machine with a load average of 25 to 60:

| Target | Silent link | Trials under 10 s | Controller killed |
|---|---|---|---|
| As released | 11.4 to 12.8 s | 0 of 10 | 0.3 s |
| TBKAS on | 10.7 to 16.6 s | 0 of 9; a tenth gave 0.07 s, which we did not examine | Not run |
| Keep-alive replies delayed by 3.5 s | 7.2 to 10.1 s | 28 of 30 | **3.4 to 4.7 s** in 4 trials |

The delay looked like the answer after the first 10 trials, which were all under 10 s. It gives no bound, though: a
failure just after a reply still takes 2 x KATO. It also slows the common failure. After a connection reset, error recovery
waits for the outstanding keep-alive in the same way, and now there always is one. And the host logs `long keepalive RTT`
for each reply. The experiment was a timer around `complete_command` for `AdminOpcode::kKeepAlive`.

The 10 s target with default timeouts is therefore **missed on Linux 6.1**, and met on Debian 12's Linux 6.12. Both are
tested. The 6.1 case checks data and errors, holds a kill and every return to 10 s, and holds silence to the host's own
15 s.

`test_default_timeouts_leave_a_silent_controller_within_10_seconds` is the expected failure for that target.
`test_qemu_leaves_a_silent_controller_within_10_seconds` is that for a stock NBD client, which keeps waiting on the silent connection.

## Every run

The longest request in seconds. The machine's load average was 50 to 80 on 32 cores.

| Kernel | KATO | Kill | Freeze | Silent link | Worst return | Note |
|---|---|---|---|---|---|---|
| 6.1 | 5 | 0.10 | **11.66** | **10.77** | 0.27 | |
| 6.1 | 5 | 0.13 | **12.09** | **10.53** | 0.25 | |
| 6.1 | 5 | 0.13 | **11.31** | **11.35** | 0.32 | |
| 6.1 | 2 | 0.12 | **5.13** | 4.82 | 0.19 | |
| 6.1 | 1 | **6.70** | 2.76 | 3.12 | 0.26 | Out of memory |
| 6.1 | 1 | 0.39 | 2.36 | 2.32 | 0.26 | |
| 6.1 | 1 | 0.11 | 2.17 | 3.21 | 0.42 | |
| 6.1 | 1 | 0.10 | 3.47 | 2.28 | 0.23 | Array and guest on 2 cores |
| 6.12 | 5 | 0.29 | 5.55 | 6.54 | 5.24 | Out of memory |
| 6.12 | 5 | 0.12 | 8.16 | 7.67 | 0.22 | |
| 6.12 | 5 | 0.16 | 8.51 | 7.34 | 0.19 | |
| 6.12 | 5 | 0.22 | 5.63 | 6.93 | 0.62 | Array and guest on 2 cores |
| 6.12 | 1 | 0.31 | 1.13 | 2.77 | **5.70** | Out of memory |
| 6.12 | 1 | 0.10 | 1.17 | 1.79 | 0.39 | |
| 6.12 | 1 | 0.08 | 2.46 | 1.54 | 0.14 | |

The three marked runs were simultaneous, on separate arrays, while another job had exhausted the machine's memory. Each
stalled for 5 to 7 s, and one array logged 1.8 s for a fence that normally takes 1 ms. We attribute those stalls to the
machine; no other run had them. Four more runs gave no figures, because the kernel killed their processes in that period.

With 400 namespaces on Linux 6.1 and KATO 1, in one run: connecting and scanning took 12 s, a kill stalled I/O for 0.2 s,
and a freeze for 2.7 s.
