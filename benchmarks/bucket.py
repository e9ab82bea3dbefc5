"""Direct access to the bucket of a local array."""

import contextlib
import http.client
import json
import re
import urllib.parse

from local_array import LocalArray

ATTEMPT_COUNT = 10  # The stand-in answers some requests with 503.


class Bucket:
    def __init__(self, array: LocalArray) -> None:
        settings = array.read_config()["object_store"]
        self._address = settings["endpoint"].removeprefix("http://")
        self._name = settings["bucket"]

    def _send_request(self, method: str, suffix: str, body: bytes | None = None) -> bytes:
        for _ in range(ATTEMPT_COUNT):
            with contextlib.closing(http.client.HTTPConnection(self._address)) as connection:
                connection.request(method, f"/{self._name}{suffix}", body)
                if (response := connection.getresponse()).status == 200:
                    return response.read()
        raise SystemExit(f"{method} /{self._name}{suffix} failed {ATTEMPT_COUNT} times")

    def set_rules(self, rules: list[dict[str, object]]) -> None:
        """Replaces the stand-in's access rules, which docs/object-store.md describes."""
        with contextlib.closing(http.client.HTTPConnection(self._address)) as connection:
            connection.request("PUT", "/?denials", json.dumps(rules))
            if (status := connection.getresponse().status) != 204:
                raise SystemExit(f"the stand-in answered the rules {rules} with {status}")

    def measure_size(self) -> int:
        """Returns the total bytes of all objects."""
        total_size, query = 0, {"list-type": "2"}
        while True:
            page = self._send_request("GET", "?" + urllib.parse.urlencode(query)).decode()
            total_size += sum(map(int, re.findall(r"<Size>(\d+)</Size>", page)))
            if "<IsTruncated>true<" not in page:
                return total_size
            query["start-after"] = re.findall(r"<Key>(.+?)</Key>", page)[-1]
