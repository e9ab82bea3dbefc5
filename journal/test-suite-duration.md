# Shortening `.ci/run`

It took 46 minutes on 32 CPUs, most of them idle. The figures are from a busy machine.

| Finding | Change |
|---|---|
| `simulation_test` was one CTest entry of 512 s. Its longest test takes 47 s | One entry per test. Four unit programs with real threads and disks stay whole |
| The mutation tests had their own build of about 380 files, of which about 50 contain a rule | Only those are compiled twice. The 80 tests take 133 s together, and the longest 69 s |
| A file took 4.7 s to compile | Precompiled system headers: 3.1 s |
| 8 pytest workers had 4 CPUs each. A sample of 38 reproductions averaged 22 s and half a CPU, and passed with one CPU per worker | 16 workers, and one session for the cluster tests and the reproductions |
| pytest-xdist gave out long runs of consecutive tests | It gives out a module or one reproduction, largest modules first |

The first list of files with a rule omitted the simulator's own, and `TakeoverNeverCreatesShard` failed.

| Rejected | Why |
|---|---|
| Compiling at idle priority beside the arrays | Nodes poll with `sched_yield`, and priorities do not apply across Linux's per-session scheduling groups. Not tried |
| Compiling on separate CPUs beside the arrays | By estimate, little gain for the same CPU time per array, and they would share a disk |
| Removing the reproductions' sleeps | Of those that were examined, all of 15 s or more, most are a fault's duration or an observation window. Two became waits |
