"""How vdarray-csi connects and replaces paths. Files replace those of the kernel."""

import ctypes
import importlib
import os
import queue
import shutil
import threading
from pathlib import Path
from unittest import mock

import pytest

from csi_plugin import import_plugin_module
from harness import REPOSITORY

PATH = {"transport": "tcp", "traddr": "127.0.0.1", "trsvcid": "4420"}
SECRET_OPTIONS = {"dhchap_secret": "first", "dhchap_ctrl_secret": "second"}
WWID = "eui.1"
INTERNAL_PATH_ERROR = 0x300


class MockNode:
    def __init__(self, monkeypatch, root_directory):
        monkeypatch.syspath_prepend(REPOSITORY / "csi")
        self.nvme = importlib.import_module("vdarray_csi.nvme")
        self.nvme_paths = importlib.import_module("vdarray_csi.nvme_paths")
        self.config_directory = root_directory
        self.parameter_directory = root_directory / "sys/module/nvme_core/parameters"
        self.parameter_directory.mkdir(parents=True)
        for name in ("hostnqn", "hostid", "nvme-fabrics"):
            (root_directory / name).write_text(name)
        (self.parameter_directory / "multipath").write_text("Y\n")
        self._connections = queue.Queue()
        self.device_directory = root_directory / "sys/block/nvme0n1"
        self.active_namespace_ids, self.identify_status, self.deleted_names = set(), 0, []
        for module in (self.nvme, self.nvme_paths):
            monkeypatch.setattr(module, "Path", lambda *parts: root_directory / Path(*parts).relative_to("/"))
        monkeypatch.setattr(self.nvme_paths, "fcntl", mock.Mock(ioctl=self._identify_namespace))
        monkeypatch.setattr(self.nvme_paths.NvmePath, "delete_path", lambda path: self._delete_path(path.directory))
        monkeypatch.setattr(self.nvme, "FABRICS_DEVICE", root_directory / "nvme-fabrics")
        monkeypatch.setattr(self.nvme, "write_connect_options", self._connections.put)

    def connect_path(self, path):
        """Returns the options that the kernel gets."""
        self.nvme.NvmeHost(self.config_directory).connect_paths([path])
        return self.wait_for_connection()

    def wait_for_connection(self):
        return self._connections.get(timeout=60)

    def add_path(self, index, state, namespace_ids, **attributes):
        """Also adds the device of WWID, which is namespace 1."""
        files = {"state": state, "address": f"traddr=127.0.0.1,trsvcid={4420 + index},src_addr=127.0.0.1", **attributes}
        files |= {f"nvme0c{index}n{namespace_id}/nsid": namespace_id for namespace_id in namespace_ids}
        files = {f"device/nvme{index}/{name}": value for name, value in files.items()}
        files |= {"nsid": 1, "wwid": WWID, "size": 8, "../../../dev/nvme0n1": "", f"../../../dev/nvme{index}": ""}
        for name, value in files.items():
            path = (self.device_directory / name).resolve()
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_text(f"{value}\n")

    def try_remove_earlier_device(self, monkeypatch):
        """Makes one attempt, and returns the names of the deleted paths."""
        monkeypatch.setattr(self.nvme, "DEVICE_TIMEOUT_SECONDS", -1)
        with pytest.raises(Exception, match="earlier attachment"):
            self.nvme.NvmeHost(self.config_directory).remove_earlier_device(WWID, 100, [])
        return self.deleted_names

    def _delete_path(self, directory):
        shutil.rmtree(directory)
        self.deleted_names.append(directory.name)

    def _identify_namespace(self, device, request, command):
        _, namespace_id, address, size = self.nvme_paths.ADMIN_COMMAND.unpack(command)
        ctypes.memset(address, self.identify_status == 0 and namespace_id in self.active_namespace_ids, size)
        return self.identify_status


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
def test_only_a_reconnecting_path_with_the_earlier_device_is_deleted(node, monkeypatch, first_state, expected_names):
    for index, (state, namespace_id) in enumerate([(first_state, 1), ("connecting", 1), ("connecting", 2)]):
        node.add_path(index, state, [namespace_id])
    assert node.try_remove_earlier_device(monkeypatch) == expected_names


def test_a_path_is_deleted_only_after_a_live_path_has_scanned_its_granted_volumes(node, monkeypatch):
    node.add_path(0, "connecting", [1, 2, 3, 4])
    node.active_namespace_ids = {2, 4}
    for scanned_ids, expected_names in [([], []), ([2], []), ([2, 4], ["nvme0"])]:
        node.add_path(1, "live", scanned_ids)
        assert node.try_remove_earlier_device(monkeypatch) == expected_names


@pytest.mark.parametrize("identify_status, secret, live_secret, expected_names", [
    (INTERNAL_PATH_ERROR, "none", "none", []), (0, "new", "none", []), (0, "new", "removed", []),
    (0, "new", "new", ["nvme0"]), (0, "none", "new", ["nvme0"])])
def test_a_path_is_kept_if_the_live_path_cannot_confirm_a_revocation(node, monkeypatch, identify_status, secret,
                                                                     live_secret, expected_names):
    node.add_path(0, "connecting", [1, 2], dhchap_secret=secret)
    node.add_path(1, "live", [], dhchap_secret=live_secret)
    node.identify_status = identify_status
    assert node.try_remove_earlier_device(monkeypatch) == expected_names


def test_a_reconnecting_path_is_replaced_only_after_the_revocation_of_the_monitored_volume(node):
    node.add_path(0, "connecting", [1], transport="tcp", subsysnqn="array", kato=1, reconnect_delay=2,
                  ctrl_loss_tmo="off")
    node.add_path(1, "live", [])
    host = node.nvme.NvmeHost(node.config_directory)
    node.active_namespace_ids = {1}
    host.remove_revoked_device(WWID)
    assert node.deleted_names == []
    node.active_namespace_ids = set()
    with host.monitor_revocation(WWID):
        options = node.wait_for_connection()
    assert node.deleted_names == ["nvme0"]
    assert options == PATH | {"nqn": "array", "keep_alive_tmo": "1", "reconnect_delay": "2", "ctrl_loss_tmo": "-1",
                              "hostnqn": "hostnqn", "hostid": "hostid"}


def test_a_missing_path_is_connected_at_the_current_address_of_its_controller(node, monkeypatch, tmp_path):
    nqn = "nqn.2027-01.dev.vdarray:array"
    client, host = mock.Mock(), node.nvme.NvmeHost(node.config_directory)
    command = f"nvme connect --traddr=127.0.0.2 --trsvcid=4420 --nqn={nqn}"
    client.run_operation.return_value = [command]
    monitor = import_plugin_module("periodic_tasks", monkeypatch, tmp_path).PathMonitor(client, host)
    (tmp_path / "sys/class").mkdir()
    (tmp_path / "sys/class/nvme").symlink_to(node.device_directory / "device")
    node.add_path(0, "live", [1], subsysnqn=nqn)
    node.add_path(2, "live", [], subsysnqn="nqn.2014-08.org.example:local-drive")
    for state in ("live", "connecting", "live", "connecting", "connecting"):
        client.run_operation.assert_not_called()
        node.add_path(1, state, [1], subsysnqn=nqn)
        monitor.connect_missing_paths()
    assert node.wait_for_connection()["traddr"] == "127.0.0.2"


def test_unstaging_ends_a_sync_that_a_reconnecting_path_blocks(node, monkeypatch, tmp_path):
    node_service = import_plugin_module("node_service", monkeypatch, tmp_path)
    monkeypatch.setattr(node_service, "device_mapper", mock.Mock())
    monkeypatch.setattr(node_service, "file_systems", mock.Mock(sync_mount=lambda path: node.wait_for_connection()))
    node.add_path(0, "connecting", [1])
    node.add_path(1, "live", [])
    service = node_service.NodeService(None, node.nvme.NvmeHost(node.config_directory), "node")
    service.NodeUnstageVolume(mock.Mock(volume_id=WWID, path="/mnt"))
    assert node.deleted_names == ["nvme0"]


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
