"""An NBD client that keeps a number of requests outstanding, and measures their latencies."""

import contextlib
import threading
import time

import nbd


@contextlib.contextmanager
def run_queued_load(cluster, volume, operation="write", queue_depth=1, request_size=4096, controller=0):
    """Yields the growing list of latencies, in seconds. The requests that are outstanding at the end are abandoned."""
    latencies = []
    stop_event = threading.Event()

    def run_requests():
        handle = nbd.NBD()
        handle.connect_uri(cluster.get_nbd_uri(volume, controller))
        start_request = handle.aio_pwrite if operation == "write" else handle.aio_pread
        buffer = nbd.Buffer.from_bytearray(bytearray(b"\x5a" * request_size))
        start_times = {}
        while not stop_event.is_set():
            while len(start_times) < queue_depth:
                start_time = time.monotonic()
                start_times[start_request(buffer, 0)] = start_time
            handle.poll(50)
            while start_times and (cookie := handle.aio_peek_command_completed()):
                handle.aio_command_completed(cookie)
                latencies.append(time.monotonic() - start_times.pop(cookie))

    thread = threading.Thread(target=run_requests)
    thread.start()
    try:
        yield latencies
    finally:
        stop_event.set()
        thread.join()
