"""The options with which vdarray-csi connects a path. Files replace those of the kernel."""

import importlib
import queue
from pathlib import Path

import pytest

from harness import REPOSITORY

PATH = {"transport": "tcp", "traddr": "127.0.0.1", "trsvcid": "4420"}
SECRET_OPTIONS = {"dhchap_secret": "first", "dhchap_ctrl_secret": "second"}


class MockNode:
    def __init__(self, monkeypatch, root_directory):
        monkeypatch.syspath_prepend(REPOSITORY / "csi")
        self._nvme = importlib.import_module("vdarray_csi.nvme")
        self.config_directory = root_directory
        self.parameter_directory = root_directory / "sys/module/nvme_core/parameters"
        self.parameter_directory.mkdir(parents=True)
        for name in ("hostnqn", "hostid", "nvme-fabrics"):
            (root_directory / name).write_text(name)
        (self.parameter_directory / "multipath").write_text("Y\n")
        self._connections = queue.Queue()
        monkeypatch.setattr(self._nvme, "Path", lambda *parts: root_directory / Path(*parts).relative_to("/"))
        monkeypatch.setattr(self._nvme, "FABRICS_DEVICE", root_directory / "nvme-fabrics")
        monkeypatch.setattr(self._nvme, "write_connect_options", self._connections.put)

    def connect_path(self, path):
        """Returns the options that the kernel gets."""
        self._nvme.NvmeHost(self.config_directory).connect_paths([path])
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
