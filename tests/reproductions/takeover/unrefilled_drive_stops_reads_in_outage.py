"""Reads stop in a bucket outage with 2 failed drives, because a third drive has returned but cannot refill.

Trigger: one drive is paused for 6 s, so its connections close and it misses strips. The bucket fails before it resumes.
Two other drives of its drive group fail 3 s later.
Expected (docs/outages.md): every block is readable, as only 2 drives are down. --control omits the pause.
"""
# expected-failure: non-strict
from functools import partial

from bypassed_strip_stops_reads_in_outage import detect_bug
from takeover_support import run_main

run_main(partial(detect_bug, silence_seconds=5))
