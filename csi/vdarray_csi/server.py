"""Serves the CSI services over gRPC."""

import contextlib
import functools
import logging
import threading
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import grpc

from . import messages_pb2 as messages
from .errors import CsiError

THREAD_COUNT = 32
LOGGER = logging.getLogger(__name__)


class CallDispatcher:
    """Runs one call at a time for each volume or snapshot, and converts errors to gRPC statuses."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._busy_keys: set[str] = set()

    def dispatch_call(self, method: Callable[[Any], object], request: object, context: grpc.ServicerContext) -> object:
        key = next(filter(None, (getattr(request, field, "") for field in ("volume_id", "name", "snapshot_id"))), "")
        is_exclusive = bool(key) and method.__name__ not in ("NodeGetVolumeStats", "ListSnapshots")
        try:
            with self._reserve_key(key) if is_exclusive else contextlib.nullcontext():
                reply = method(request)
        except (CsiError, OSError) as error:
            code = error.code if isinstance(error, CsiError) else grpc.StatusCode.INTERNAL
            LOGGER.warning("%s %s: %s: %s", method.__name__, key, code.name, error)
            return context.abort(code, str(error))
        if is_exclusive:
            LOGGER.info("%s %s: OK", method.__name__, key)
        return reply

    @contextlib.contextmanager
    def _reserve_key(self, key: str) -> Iterator[None]:
        with self._lock:
            if key in self._busy_keys:
                raise CsiError(grpc.StatusCode.ABORTED, f"another call for {key} is in progress")
            self._busy_keys.add(key)
        try:
            yield
        finally:
            with self._lock:
                self._busy_keys.remove(key)


def start_server(address: str, services: Mapping[str, object]) -> grpc.Server:
    """`services` maps the names of services in messages.proto to objects that have their methods."""
    server = grpc.server(ThreadPoolExecutor(THREAD_COUNT))
    dispatcher = CallDispatcher()
    for name, service in services.items():
        descriptor = messages.DESCRIPTOR.services_by_name[name]
        handlers = {
            method.name: grpc.unary_unary_rpc_method_handler(
                functools.partial(dispatcher.dispatch_call, getattr(service, method.name)),
                getattr(messages, method.input_type.name).FromString,
                getattr(messages, method.output_type.name).SerializeToString)
            for method in descriptor.methods
        }
        server.add_generic_rpc_handlers([grpc.method_handlers_generic_handler(descriptor.full_name, handlers)])
    server.add_insecure_port(address)
    server.start()
    return server
