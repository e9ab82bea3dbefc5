"""A client that reads its replies without any pause is disconnected as one that "neither sends nor reads".

Trigger: nbdcopy is the array's only client. It copies a volume with 4 connections and a queue of 64 MiB each, over a
link of 80 Mbit/s (2.5 MB/s per connection). Nothing fails.

Expected: nbdcopy is still copying after 25 s. With --control the link has 400 Mbit/s.
"""
import subprocess

from clients_support import IS_CONTROL, SlowLink, harness, run_cluster, run_main


def detect_fault():
    with run_cluster() as cluster:
        cluster.create_volumes("backup", size="8GiB")
        link = SlowLink(cluster.base_port + 99, cluster.get_node(0)["nbd_port"], 12.5e6 if IS_CONTROL else 2.5e6)
        options = ["--no-extents", "--connections=4", "--threads=4", f"--queue-size={64 * harness.MIB}"]
        try:
            result = harness.run_command(
                "nbdcopy",
                *options,
                f"--request-size={harness.MIB}",
                f"nbd://127.0.0.1:{link.port}/backup",
                "null:",
                check=False,
                timeout=25,
            )
        except subprocess.TimeoutExpired:
            print(f"nbdcopy has read {link.reply_byte_count // harness.MIB} MiB in 25 s")
            return False
        print(
            f"nbdcopy exited with {result.returncode} after {link.reply_byte_count // harness.MIB} MiB: {result.stderr}"
        )
        print(*(line for line in cluster.read_log("controller-0").splitlines() if "closing the nbd" in line), sep="\n")
        return result.returncode != 0


run_main(detect_fault)
