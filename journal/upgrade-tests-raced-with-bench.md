# The rolling upgrade tests raced with the paths of `bench`

**Found by** an independent model tester. With three arrays on 2 CPUs, the NVMe upgrade from 0.6 failed 3 of 4 runs, because `array upgrade check` reported a host with one path.

**Cause.** The report was right. `bench` keeps an association only while a volume uses it, and its second host prefers the controller that does not own the volume.
So that host leaves the owner soon after a drain, and the test passed only if its check came first. A drain after the peer's restart had the same race.

**Fix.** `restart_nodes` accepts that one refusal, if it names only the hosts of `bench`. `test_host_paths.py` tests the refusal of a drain.

**Rejected.** Repeating the check cannot work, because the host has one path until the drained controller stops.

**Test.** With a delay of 4 s after the drain, the check was refused, and `check_restart` accepts it. **Cost.** None.
