"""DH-HMAC-CHAP with Debian's Linux 6.12. Its 6.1 is built without it."""

import pytest

from attached_guest import HOST_NAME, AttachedGuest, create_granted_volumes, register_guest
from guest_image import LINUX_6_12, build_guest_image
from harness import CONTROLLERS, wait_until


@pytest.fixture(scope="module")
def image(tmp_path_factory):
    """Module scope makes the download precede isolated_network."""
    return build_guest_image(tmp_path_factory.mktemp("guest"), LINUX_6_12)


def test_linux_authenticates_rotates_its_secret_and_reconnects(image, isolated_network, cluster):
    register_guest(cluster)
    create_granted_volumes(cluster, "data")
    with AttachedGuest(image, cluster) as guest:
        def add_secret():
            guest.run_command(cluster.run_cli("host", "add-secret", HOST_NAME).stdout)

        add_secret()
        for options, reason in [("--dhchap-secret=$DHCHAP_CTRL_SECRET", "wrong DH-HMAC-CHAP secret"),
                                ("--dhchap-ctrl-secret=$DHCHAP_SECRET", "wrong --dhchap-ctrl-secret")]:
            with pytest.raises(AssertionError, match="exited with"):
                guest.connect_paths(extra_options=options)
            wait_until(lambda: reason in cluster.run_cli("events", "--kind", "refusal").stdout, f"{reason} is audited")
        guest.connect_paths()
        device = guest.wait_for_device("data")
        assert guest.read_console().count("controller authenticated") == 2

        add_secret()
        for index in (0, 1):
            guest.run_command(f"printf %s $DHCHAP_SECRET >/sys/class/nvme/nvme{index}/dhchap_secret")
            guest.run_command(f"printf %s $DHCHAP_CTRL_SECRET >/sys/class/nvme/nvme{index}/dhchap_ctrl_secret")
        wait_until(lambda: guest.read_console().count("controller authenticated") >= 4, "both paths use the new secret")
        cluster.run_cli("host", "remove-secret", HOST_NAME, cluster.run_json("host", "list")[0]["secret_ids"][0])
        guest.run_command(f"echo first | dd of={device} bs=4096 conv=sync oflag=direct")
        assert not any("its secret was removed" in cluster.read_log(name) for name in CONTROLLERS)

        cluster.kill_nodes(CONTROLLERS[0])
        guest.wait_for_path_state(0, is_live=False)
        cluster.start_node(CONTROLLERS[0])
        guest.wait_for_path_state(0, is_live=True)
        cluster.wait_until_healthy()
        cluster.kill_nodes(CONTROLLERS[1])
        assert guest.run_command(f"dd if={device} bs=4096 count=1 iflag=direct status=none | head -n 1") == "first"
        guest.assert_no_io_errors()
