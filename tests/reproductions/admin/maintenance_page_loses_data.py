"""A reverse proxy's maintenance page in front of the bucket gives I/O errors, and loses acknowledged data for good.

Trigger: the drives refill from the bucket after their local disks were lost, with log devices and bucket intact. For 8
s the bucket's reverse proxy serves a static maintenance page, as nginx does with `rewrite ^ /maintenance.html`: 200 for
a GET, 206 or 416 for a range GET, and 405 for other methods. Meanwhile a client reads flushed data, and writes 512
bytes into flushed 4 KiB blocks.
Expected: reads wait or succeed, and once the array is healthy every acknowledged byte is readable.
--control answers with 503 instead. With NGINX_BINARY=PATH in the environment, that program is the proxy.
"""
import os
import re
import shutil
import subprocess
import sys
import threading
import time

import admin_support
import field
import nbd

PAGE = b"<html><body>Down for maintenance</body></html>\n"
MAINTENANCE_FLAG_PATH = field.WORK_DIRECTORY / "maintenance-enabled"
IS_CONTROL = "--control" in sys.argv
DATA_SIZE = 24 * field.MIB


def intercept_request(handler):
    if not MAINTENANCE_FLAG_PATH.exists():
        return None
    if IS_CONTROL or handler.command != "GET":
        return 503 if IS_CONTROL else 405, {"Content-Type": "text/html"}, PAGE
    headers = {"Content-Type": "text/html", "ETag": '"677e7a3c-2f"'}
    if "Range" not in handler.headers:
        return 200, headers, PAGE
    first, last = map(int, re.findall(r"\d+", handler.headers["Range"]))
    if first >= len(PAGE):
        return 416, {"Content-Range": f"bytes */{len(PAGE)}"}, b"<html>416 Requested Range Not Satisfiable</html>"
    last = min(last, len(PAGE) - 1)
    return 206, headers | {"Content-Range": f"bytes {first}-{last}/{len(PAGE)}"}, PAGE[first:last + 1]


def start_nginx():
    directory = field.WORK_DIRECTORY
    admin_support.start_stand_in()
    (directory / "maintenance.html").write_bytes(PAGE)
    temporary_paths = " ".join(
        f"{name}_temp_path {directory}/{name};" for name in ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
    )
    (directory / "nginx.conf").write_text(
        f"""
        daemon off; master_process off; pid {directory}/nginx.pid; events {{ worker_connections 4096; }}
        http {{ access_log off; client_max_body_size 0; {temporary_paths}
            server {{ listen 127.0.0.1:{admin_support.PROXY_PORT}; root {directory};
                if (-f {MAINTENANCE_FLAG_PATH}) {{
                    {"return 503" if IS_CONTROL else "rewrite ^ /maintenance.html last"}; }}
                location = /maintenance.html {{ }}
                location / {{ proxy_pass http://127.0.0.1:{admin_support.STAND_IN_PORT};
                    proxy_http_version 1.1; }} }} }}"""
    )
    field.child_processes.append(
        subprocess.Popen([os.environ["NGINX_BINARY"], "-e", directory / "nginx.log", "-c", directory / "nginx.conf"])
    )
    assert admin_support.wait_until(lambda: admin_support.is_listening(admin_support.PROXY_PORT), 10)
    return f"object_store.endpoint=http://127.0.0.1:{admin_support.PROXY_PORT}"


def count_unreadable_blocks(contents, offsets):
    unreadable_count = 0
    for volume, expected in contents.items():
        handle = field.open_volume(volume)
        for offset in offsets:
            try:
                unreadable_count += field.read_data(handle, 4096, offset) != expected[offset:offset + 4096]
            except nbd.Error:
                unreadable_count += 1
    return unreadable_count


def detect_fault():
    endpoint_setting = (
        start_nginx() if "NGINX_BINARY" in os.environ else admin_support.start_bucket_proxy(intercept_request)
    )
    # The low rate stands for a refill of terabytes.
    field.start_array(endpoint_setting, "drive.refill_min_rate=1MiB", "drive.refill_max_rate=1MiB")
    field.run_cli("volume", "create", *field.VOLUMES, "--size", "1G")
    contents = {volume: bytearray(data) for volume, data in field.fill_volumes(length=DATA_SIZE).items()}
    field.wait_until_flushed()
    field.run_cli("cluster", "down")
    for name in field.DRIVES:
        shutil.rmtree(field.ARRAY_DIRECTORY / name / "data")
    field.run_cli("cluster", "up")
    for volume in field.VOLUMES:
        assert field.read_data(field.open_volume(volume), 4096) == contents[volume][:4096]

    MAINTENANCE_FLAG_PATH.touch()
    end_timer = threading.Timer(8, MAINTENANCE_FLAG_PATH.unlink)
    end_timer.start()
    offsets = range(field.MIB, DATA_SIZE, 3 * field.MIB)
    for volume, data in contents.items():
        handle = field.open_volume(volume)
        for offset in offsets:
            data[offset:offset + 512] = os.urandom(512)
            field.write_data(handle, data[offset:offset + 512], offset, timeout=30)
    try:
        field.read_data(field.open_volume("volume-0"), DATA_SIZE, timeout=60)
        read_error = None
    except nbd.Error as error:
        read_error = error.errno
    print(f"  error of a read during the maintenance: {read_error}")
    end_timer.join()

    admin_support.wait_until(
        lambda: not any(drive["activity"] != "none" for drive in field.get_status()["drives"]), 60, 1
    )
    field.wait_until_flushed()
    print(f"  after the refill: {field.describe_status()[:300]}")
    field.run_cli("cluster", "down")
    field.run_cli("cluster", "up", "--set=drive.refill_min_rate=500MiB", "--set=drive.refill_max_rate=500MiB")
    time.sleep(3)
    verification = field.run_cli("array", "verify", check=False)
    print(
        f"  after a restart of all nodes: {field.describe_status()[:300]}; "
        f"`array verify` exits {verification.returncode}"
    )
    unreadable_count = count_unreadable_blocks(contents, offsets)
    print(f"  unreadable blocks: {unreadable_count} of {len(offsets) * len(contents)}")
    return unreadable_count > 0 or read_error is not None


field.run_main(detect_fault)
