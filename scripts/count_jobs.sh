#!/bin/sh
# Usage: count_jobs.sh CPUS_PER_JOB MIB_PER_JOB
# Prints how many such jobs fit the CPUs and the memory that this process may use, and at least 1.
set -eu

memory_mib=$(awk '/^MemAvailable:/ { print int($2 / 1024) }' /proc/meminfo)
cgroup_limit=$(cat /sys/fs/cgroup/memory.max 2>/dev/null || echo max)
[ "$cgroup_limit" = max ] || memory_mib=$((cgroup_limit / 1048576 < memory_mib ? cgroup_limit / 1048576 : memory_mib))

cpu_jobs=$(($(nproc) / $1))
memory_jobs=$((memory_mib / $2))
job_count=$((cpu_jobs < memory_jobs ? cpu_jobs : memory_jobs))
echo $((job_count > 0 ? job_count : 1))
