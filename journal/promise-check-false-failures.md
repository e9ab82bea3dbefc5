# The promise check failed on a busy machine, through its own defects

Independent model testers ran the short promise check 100 times with two arrays on 2 CPUs. It failed 12 times, never with wrong data.

| Defect | Fix |
|---|---|
| It computed a volume's drive group as `shard // 2 % 2`, which is wrong with the default layout. | It records `log_drive_group` from `status`. |
| It counted the documented wait for all 7 drives, after 3 exits and a controller's, as a stall. | `find_restart_waits` permits that wait. `test_fault_check.py` has the cases on both sides of it. |
| It expected the restored hold to list the snapshots of a clone that was deleted during the hold. | It undeletes the volumes whose recorded deletion overlaps the hold, and reads their snapshots too. |
| Its NVMe client allowed 2 s for a handshake of up to 18 steps. | Each step has 2 s. A slow handshake still counts as a stall, because stalls are measured between replies to I/O. |
| After a lost reply it waited for error texts that the product does not print. | It accepts exit status 3. |
| A run of 30 s had fewer scenarios on a slow machine, and the seed fixed only some draws. | The test runs 4 scenarios, and each generator has a seed. |
| A timeout ended only the script, and left 17 nodes and the workload running. | The timeout signals the process group, and the fixture stops the nodes and reports their logs. |

`lost_record_cannot_be_forced.py --reverted` expected zeros in a block whose acknowledged write a restore point can flush. It now accepts that write too.
