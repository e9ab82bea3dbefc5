"""A controller whose large packets to the bucket are lost keeps its shards, and writes to all volumes stall.

Trigger: packets of over 1150 bytes from controller-0 to the bucket are dropped. Probes, tokens and the smallest root
copies pass, and the larger root copies hang. controller-1 and all drives have full access.
Expected (docs/object-store.md): `status` names controller-0, and its shards move to the peer. The restore point stays
current, and writes continue.
--control drops all of these packets. Needs root, for a network namespace.
"""
import time

from history_support import BUCKET, MIB, Array, Client, describe_status, run_main


def count_replies(writers, seconds):
    start_time = time.monotonic() - seconds
    return sum(reply_time > start_time for writer in writers for reply_time in writer.reply_times)


def detect_bug(is_control):
    with Array("drive.data_capacity=32MiB", "store.strip_size=128KiB", "store.flush_age=2s") as array:
        volumes = [f"volume-{index}" for index in range(8)]
        array.run_cli("volume", "create", *volumes, "--size", "16MiB")
        writers = [Client(volume, length=65536, range_size=16 * MIB) for volume in volumes[:6]]
        Client(volumes[6], range_size=4096)
        time.sleep(8)
        initial_count = count_replies(writers, 5)
        action = "drop" if is_control else "ct direction original meta length > 1150 drop"
        array.cut_links("controller-0", [BUCKET], action)
        max_lag_seconds = 0
        for seconds in range(5, 40, 5):
            time.sleep(5)
            status = array.get_status()
            shard_count = status["controllers"][0]["shard_count"]
            print(
                f"{seconds} s: write rate {count_replies(writers, 5) / initial_count:.0%}, "
                f"controller-0 has {shard_count} shards, {describe_status(status)[:200]}"
            )
            if shard_count > 0:
                max_lag_seconds = max(max_lag_seconds, status["object_store"]["lag_seconds"])
        print(f"highest age of the restore point while controller-0 had shards: {max_lag_seconds:.0f} s")
        return max_lag_seconds > 12


run_main(detect_bug)
