# Pinning by physical core and NUMA node

**Problem.** Foreground threads took the highest CPU numbers. Linux on x86 numbers the second hardware thread of every core last, so on
an SMT machine each polling thread shared its core with a background thread that copies and encrypts megabytes at a time. With two
sockets, the threads that preallocate the heap ran on both. This was found by reading the code.

**Choice.** hwloc reads the topology. `divide_cpus` is a pure function of it, so tests cover machines that we do not have.

| Option | Decision |
|---|---|
| Always leave the siblings idle | No. A controller of 8 cores needs 6 for its busy threads, and 6 more threads during a failover. |
| Give the siblings to the background | Only if it would otherwise have too few CPUs. |
| Give the siblings to the half of the threads that sleeps until a failover | Chosen where cores are scarce. It follows from the order: one CPU of each core, and then the siblings. |
| Choose the NUMA node of the network interface | Not built. Bonds, VLANs and containers hide the device, and `CPUAffinity` does it. |

**Not measured.** The test VMs show one thread per core and one NUMA node, where the chosen set of CPUs is unchanged.
