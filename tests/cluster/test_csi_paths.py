"""The options with which vdarray-csi connects a path. Files replace those of the kernel."""

import importlib
import os
import queue
import threading
from pathlib import Path
from unittest import mock

import pytest

from harness import REPOSITORY

PATH = {"transport": "tcp", "traddr": "127.0.0.1", "trsvcid": "4420"}
SECRET_OPTIONS = {"dhchap_secret": "first", "dhchap_ctrl_secret": "second"}


class MockNode:
    def __init__(self, monkeypatch, root_directory):
        monkeypatch.syspath_prepend(REPOSITORY / "csi")
        self.nvme = importlib.import_module("vdarray_csi.nvme")
        self.config_directory = root_directory
        self.parameter_directory = root_directory / "sys/module/nvme_core/parameters"
        self.parameter_directory.mkdir(parents=True)
        for name in ("hostnqn", "hostid", "nvme-fabrics"):
            (root_directory / name).write_text(name)
        (self.parameter_directory / "multipath").write_text("Y\n")
        self._connections = queue.Queue()
        monkeypatch.setattr(self.nvme, "Path", lambda *parts: root_directory / Path(*parts).relative_to("/"))
        monkeypatch.setattr(self.nvme, "FABRICS_DEVICE", root_directory / "nvme-fabrics")
        monkeypatch.setattr(self.nvme, "write_connect_options", self._connections.put)

    def connect_path(self, path):
        """Returns the options that the kernel gets."""
        self.nvme.NvmeHost(self.config_directory).connect_paths([path])
        return self._connections.get(timeout=60)


@pytest.fixture
def node(monkeypatch, tmp_path):
    return MockNode(monkeypatch, tmp_path)


def test_a_host_name_is_resolved(node):
    assert node.connect_path(PATH | {"traddr": "localhost"})["traddr"] in ("127.0.0.1", "::1")


def test_multipath_is_detected_without_its_parameter(node):
    (node.parameter_directory / "multipath").unlink()
    with pytest.raises(Exception, match="nvme_core.multipath=Y"):
        node.connect_path(PATH)
    (node.parameter_directory / "iopolicy").write_text("numa\n")
    assert PATH.items() <= node.connect_path(PATH).items()


def test_the_secret_file_overrides_the_publish_context(node):
    assert not SECRET_OPTIONS.keys() & node.connect_path(PATH | SECRET_OPTIONS).keys()
    (node.config_directory / "vdarray.secret").write_text("DHCHAP_SECRET=first\nDHCHAP_CTRL_SECRET=second\n")
    assert SECRET_OPTIONS.items() <= node.connect_path(PATH).items()


def test_a_request_during_a_connection_attempt_causes_another_attempt(node, monkeypatch):
    """The first attempt can have found the path that staging then deletes."""
    host, attempts, may_finish = node.nvme.NvmeHost(node.config_directory), queue.Queue(), threading.Event()
    monkeypatch.setattr(node.nvme, "write_connect_options", lambda options: (attempts.put(options), may_finish.wait()))
    host.connect_paths([PATH])
    attempts.get(timeout=60)
    host.connect_paths([PATH])
    may_finish.set()
    assert PATH.items() <= attempts.get(timeout=60).items()


@pytest.mark.parametrize("first_state, expected_names", [("live", ["nvme1"]), ("connecting", [])])
def test_only_a_reconnecting_path_with_the_earlier_device_is_deleted(node, first_state, expected_names):
    device_directory = node.config_directory / "sys/block/nvme0n1"
    for index, (state, namespace_id) in enumerate([(first_state, 1), ("connecting", 1), ("connecting", 2)]):
        path_directory = device_directory / f"device/nvme{index}/nvme0c{index}n1"
        path_directory.mkdir(parents=True)
        (path_directory / "nsid").write_text(f"{namespace_id}\n")
        (path_directory.parent / "state").write_text(f"{state}\n")
    (device_directory / "nsid").write_text("1\n")
    node.nvme.delete_reconnecting_paths(node.nvme.BlockDevice("nvme0n1"))
    assert [path.parent.name for path in device_directory.glob("device/*/delete_controller")] == expected_names


def test_a_connection_that_times_out_is_an_error(monkeypatch):
    """The kernel returns EAGAIN if a silent controller accepts the TCP connection. So does a full pipe."""
    monkeypatch.syspath_prepend(REPOSITORY / "csi")
    nvme = importlib.import_module("vdarray_csi.nvme")
    read_descriptor, write_descriptor = os.pipe2(os.O_NONBLOCK)
    with open(read_descriptor, "rb"), open(write_descriptor, "wb", buffering=0) as pipe:
        while pipe.write(bytes(4096)):
            pass
        monkeypatch.setattr(nvme, "FABRICS_DEVICE", mock.Mock(**{"open.return_value": pipe}))
        with pytest.raises(BlockingIOError):
            nvme.write_connect_options(PATH)
