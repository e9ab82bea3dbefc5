"""While the leader's own clients keep updating the catalog, no update through the follower succeeds.

Trigger, with no fault: 8,000 volumes, and log devices of 1 ms. 16 NBD clients of the leader reconnect continuously,
each time with a higher generation, as docs/hosts.md advises. Another client opens another volume with a new generation
on the follower.

Expected: it is never refused, and is served within 10 s. --control leaves out the leader's clients.
"""
import itertools
import threading
import time

from takeover_support import CONTROLLERS, NbdClient, run_main

OBSERVATION_SECONDS = 20


def reconnect_continuously(volume_name, controller_index, stop_event):
    for generation in itertools.count(1):
        if stop_event.is_set():
            return
        try:
            NbdClient(f"{volume_name}?client=host&generation={generation}", controller_index).close()
        except OSError:
            time.sleep(0.1)


def detect_bug(array, is_control):
    array.start("injection.log_latency=1ms")
    array.create_volumes(8000)
    leader_index = [entry["is_leader"] for entry in array.get_status(CONTROLLERS[0])["controllers"]].index(True)
    stop_event = threading.Event()
    threads = [
        threading.Thread(target=reconnect_continuously, args=(f"volume-{index}", leader_index, stop_event))
        for index in range(0 if is_control else 16)
    ]
    for thread in threads:
        thread.start()
    time.sleep(1)
    success_times, failure_count = [time.monotonic()], 0
    for generation in itertools.count(1):
        if time.monotonic() - success_times[0] > OBSERVATION_SECONDS:
            break
        try:
            NbdClient(f"volume-99?client=host&generation={generation}", 1 - leader_index).close()
            success_times.append(time.monotonic())
        except OSError:
            failure_count += 1
            time.sleep(0.1)
    longest_wait = max(later - earlier for earlier, later in itertools.pairwise([*success_times, time.monotonic()]))
    stop_event.set()
    for thread in threads:
        thread.join()
    print(f"success_count={len(success_times) - 1} failure_count={failure_count} longest_wait={longest_wait:.1f} s")
    print("yields:", [line for name in CONTROLLERS for line in array.read_log(name).splitlines() if "yielding" in line])
    return failure_count > 0 or longest_wait > 10


run_main(detect_bug)
