# Advice that works

## Problem

`status` attached one fixed sentence to each kind of problem. It advised `drive replace` for every drive that was down,
although the command refuses while the drive group is stalled. It said "5 of 7" while takeover waited for all 7. The rolling
restart that enlarges a full array waited for `healthy`, which a full array is not.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| How does `status` know what a shard waits for? | Takeover and the shard's log report a `ShardOutage`. Whether forcing would work is `plan_recovery` on the same replies. | Parsing the error text; deriving it from heartbeats, which carry no root. |
| `drive replace` during a stall | Still refused. The advice is to start the drive, blank only if its device is destroyed. Command and advice read one field, `replacement_obstacle`. | Accepting it: on a local array it wipes a device that may hold the last fragments. |
| The full array | `status --wait-until-redundant` | Calling an array that refuses writes `healthy`; waiting on `drive can-stop`, which lets two drives be out. |

## What the enumeration found

`tests/simulation/advice_test.cpp` gives each of 7 drives one of 5 faults (none, exited, paused, destroyed, restarted), which
makes 330 multisets, with each of 3 controller faults. A simulated operator reads only the text, and takes one action at a
time. The first version of the new advice had these errors, which it exposed:

- It advised a forced takeover when that would bring back one shard, while another shard of the drive group still had an
  owner with 3 members. Forcing does nothing for an owner.
- It named `array create` when the catalog's drive group was blank and the other was not. That command would refuse.
- With no drive answering, it did not say how many were needed.
- Logs count as full while fewer than 4 members answer, so it also told the operator to check the object store.

The old manual said that all 7 are needed when "most drives" have restarted. Three drives and a controller are enough, and
so are four drives under a controller that keeps running.

Four tests of `test_runbooks.py` were run on `a5c42ec`, and all failed. The one for the full array executes the manual's
script, so there it fails on the new option.

## Limits

A takeover reports what it waits for when an attempt times out, so the list can be 2 s old. Drives that have answered since
are left out of the action. The advice for slow log devices has no test.
