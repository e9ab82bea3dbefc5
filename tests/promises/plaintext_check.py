"""Searches log devices, local disks and the bucket for the marker that starts every written sector."""

import subprocess

from payload import PLAINTEXT_MARKER


def find_plaintext_files(directory):
    result = subprocess.run(["grep", "--recursive", "--files-with-matches", "--fixed-strings", PLAINTEXT_MARKER,
                             directory], capture_output=True, text=True, env={"LC_ALL": "C"})
    if result.returncode > 1:
        raise RuntimeError(f"grep failed in {directory}: {result.stderr}")
    return sorted(result.stdout.splitlines())
