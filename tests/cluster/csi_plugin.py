"""Runs vdarray-csi from its Debian package, and calls it over gRPC."""

import contextlib
import functools
import importlib.util
import subprocess
import tempfile

import grpc
import pytest

from harness import CONTROLLERS, MIB, REPOSITORY, run_command

FILE_SYSTEM = {"mount": {}, "access_mode": {"mode": "SINGLE_NODE_WRITER"}}
BLOCK = {"block": {}, "access_mode": {"mode": "SINGLE_NODE_WRITER"}}
SHARED_BLOCK = {"block": {}, "access_mode": {"mode": "MULTI_NODE_MULTI_WRITER"}}
CALL_TIMEOUT_SECONDS = 120


def unpack_plugin(output_directory):
    """Builds the package, extracts it into output_directory, and returns the path of the program."""
    run_command(REPOSITORY / "csi/build_package.sh", output_directory)
    [package] = output_directory.glob("vdarray-csi_*_all.deb")
    run_command("dpkg-deb", "--extract", package, output_directory)
    return output_directory / "usr/bin/vdarray-csi"


@functools.cache
def load_messages(program):
    path = program.parents[1] / "share/vdarray-csi/vdarray_csi/messages_pb2.py"
    specification = importlib.util.spec_from_file_location("csi_messages", path)
    messages = importlib.util.module_from_spec(specification)
    specification.loader.exec_module(messages)
    return messages


def import_plugin_module(name, monkeypatch, output_directory):
    """Imports a module from the plugin's sources. Its messages are generated in output_directory."""
    monkeypatch.syspath_prepend(REPOSITORY / "csi")
    run_command("protoc", f"--proto_path={REPOSITORY}/csi", f"--python_out={output_directory}",
                "vdarray_csi/messages.proto")
    package = importlib.import_module("vdarray_csi")
    monkeypatch.setattr(package, "__path__", [*package.__path__, str(output_directory / "vdarray_csi")])
    return importlib.import_module(f"vdarray_csi.{name}")


def get_endpoints(cluster):
    return ",".join(cluster.get_admin_url(name) for name in CONTROLLERS)


class CsiClient:
    def __init__(self, program, channel, timeout=CALL_TIMEOUT_SECONDS):
        self._timeout = timeout
        self._messages = load_messages(program)
        self._channel = channel
        services = self._messages.DESCRIPTOR.services_by_name.values()
        self._methods = {method.name: method for service in services for method in service.methods}

    def call_method(self, method_name, **fields):
        method = self._methods[method_name]
        request = getattr(self._messages, method.input_type.name)(**fields)
        send_request = self._channel.unary_unary(f"/{method.containing_service.full_name}/{method_name}")
        reply = send_request(request.SerializeToString(), timeout=self._timeout, wait_for_ready=True)
        return getattr(self._messages, method.output_type.name).FromString(reply)

    def call_twice(self, method_name, **fields):
        """Returns the reply, which a repetition must not change."""
        reply = self.call_method(method_name, **fields)
        assert self.call_method(method_name, **fields) == reply
        return reply

    def expect_error(self, expected_code, method_name, **fields):
        """Returns the error's message."""
        with pytest.raises(grpc.RpcError) as error:
            self.call_method(method_name, **fields)
        assert error.value.code().name == expected_code, error.value.details()
        return error.value.details()

    def create_volume(self, name, size_bytes=64 * MIB, **fields):
        """Returns the volume's id."""
        volume = self.call_twice("CreateVolume", name=name, capacity_range={"required_bytes": size_bytes},
                                 volume_capabilities=[FILE_SYSTEM], **fields).volume
        assert volume.capacity_bytes == size_bytes
        return volume.volume_id


@contextlib.contextmanager
def run_controller_plugin(program, cluster, *extra_arguments):
    """Yields a CsiClient. extra_arguments override the defaults."""
    address = f"unix://{tempfile.mkdtemp(dir=cluster.scratch_directory)}/csi.sock"
    arguments = [program, "controller", "--listen", address, "--endpoints", get_endpoints(cluster),
                 "--token-file", cluster.directory / "admin.token", *extra_arguments]
    options = [("grpc.initial_reconnect_backoff_ms", 100), ("grpc.max_reconnect_backoff_ms", 100)]
    with subprocess.Popen(arguments) as process, grpc.insecure_channel(address, options) as channel:
        try:
            yield CsiClient(program, channel)
        finally:
            process.terminate()
    assert process.returncode == 0
