"""Direct access to the bucket of a local array."""

import contextlib
import http.client
import os
import re
import struct
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

from local_array import LocalArray

ATTEMPT_COUNT = 10  # The stand-in answers some requests with 503.
UPLOAD_THREAD_COUNT = 48
COLD_SHARD = 255  # No shard has this id, so garbage collection never touches the cold strips.
COLD_PAYLOAD_SIZE = 2**20


def compute_crc32c(data: bytes) -> int:
    checksum = 0xFFFFFFFF
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ 0x82F63B78 * (checksum & 1)
    return checksum ^ 0xFFFFFFFF


class Bucket:
    def __init__(self, array: LocalArray) -> None:
        settings = array.read_config()["object_store"]
        self._address = settings["endpoint"].removeprefix("http://")
        self._name = settings["bucket"]
        self._array_id = int(array.get_status()["array_id"], 16)

    def _send_request(self, method: str, suffix: str, body: bytes | None = None) -> bytes:
        for _ in range(ATTEMPT_COUNT):
            with contextlib.closing(http.client.HTTPConnection(self._address)) as connection:
                connection.request(method, f"/{self._name}{suffix}", body)
                if (response := connection.getresponse()).status == 200:
                    return response.read()
        raise SystemExit(f"{method} /{self._name}{suffix} failed {ATTEMPT_COUNT} times")

    def measure_size(self) -> int:
        """Returns the total bytes of all objects."""
        total_size, query = 0, {"list-type": "2"}
        while True:
            page = self._send_request("GET", "?" + urllib.parse.urlencode(query)).decode()
            total_size += sum(map(int, re.findall(r"<Size>(\d+)</Size>", page)))
            if "<IsTruncated>true<" not in page:
                return total_size
            query["start-after"] = re.findall(r"<Key>(.+?)</Key>", page)[-1]

    def upload_cold_strips(self, size: float) -> None:
        """Adds valid strips to the prefix of the first drive alone. Whole segments would take 7 times the memory."""
        payload = os.urandom(COLD_PAYLOAD_SIZE)
        payload_checksum = compute_crc32c(payload)

        def upload_strip(number: int) -> None:
            key = struct.pack("<QQQHH", self._array_id, 1, number, 0, COLD_SHARD)
            fields = struct.pack("<4sI", b"VDSP", 1) + key + struct.pack("<II", len(payload), payload_checksum)
            path = f"/{self._array_id:016x}/strips/0000/{COLD_SHARD:04x}/{1:016x}-{number:016x}"
            self._send_request("PUT", path, payload + fields + struct.pack("<I", compute_crc32c(fields)))

        with ThreadPoolExecutor(UPLOAD_THREAD_COUNT) as executor:
            list(executor.map(upload_strip, range(int(size / COLD_PAYLOAD_SIZE) + 1)))
