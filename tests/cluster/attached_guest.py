"""A Linux guest as an NVMe/TCP host of a local array."""

import re

from harness import wait_until
from linux_guest import LinuxGuest, get_gateway_address

HOST_NAME = "guest"
HOST_NQN = "nqn.2027-01.test:guest"


def register_guest(cluster):
    cluster.run_cli("host", "add", HOST_NAME, "--nqn", HOST_NQN)


def create_granted_volumes(cluster, *names, size="1GiB"):
    cluster.create_volumes(*names, size=size)
    cluster.run_cli("host", "grant", HOST_NAME, *names)


class AttachedGuest(LinuxGuest):
    """After connect_paths, /dev/nvmeN is the path to controller N."""

    def __init__(self, image, cluster, host_name=HOST_NAME, **options):
        super().__init__(image, cluster.scratch_directory / f"{host_name}-console.log", **options)
        self._host_name = host_name
        self._cluster = cluster

    def connect_paths(self, use_default_timeouts=False, extra_options=""):
        """Runs the lines of `host connect-command`, with the address at which the guest reaches each controller."""
        lines = self._cluster.run_cli("host", "connect-command", self._host_name).stdout.splitlines()
        for index, line in enumerate(lines):
            line = line.replace("127.0.0.1", get_gateway_address(index))
            if use_default_timeouts:
                line = re.sub(r" --(keep-alive-tmo|reconnect-delay|ctrl-loss-tmo)=\S+", "", line)
            self.run_command(f"{line} {extra_options}")

    def find_paths(self, volume_name):
        """Returns the sysfs directories of the paths of a volume or granted snapshot, by controller."""
        kind, field = ("snapshot", "namespace_id") if "@" in volume_name else ("volume", "id")
        namespace_id = next(item[field] for item in self._cluster.run_json(kind, "list") if item["name"] == volume_name)
        for host in self._cluster.run_json("host", "list"):
            if host["name"] == self._host_name:
                namespace_id = host.get("namespace_ids", {}).get(volume_name, namespace_id)
        matches = self.run_command(f"grep -lsx {namespace_id} /sys/block/nvme*c*n*/nsid || true").split()
        return sorted(match.removesuffix("/nsid") for match in matches)

    def wait_for_device(self, volume_name):
        """Returns the multipath block device of the volume, once it has both paths."""
        wait_until(lambda: len(self.find_paths(volume_name)) == 2, f"{volume_name} has two paths")
        return re.sub(r"/sys/block/(nvme\d+)c\d+", r"/dev/\1", self.find_paths(volume_name)[0])

    def wait_for_path_state(self, controller, is_live):
        def has_state():
            return (self.run_command(f"cat /sys/class/nvme/nvme{controller}/state") == "live") == is_live

        wait_until(has_state, f"path {controller} has is_live={is_live}", interval=0.2)

    def wait_until_owner_is_optimized(self, volume_name):
        def has_expected_states():
            states = self.run_command("cat " + " ".join(f"{path}/ana_state" for path in self.find_paths(volume_name)))
            is_first_owner = self._cluster.list_volumes()[volume_name]["owner"] == "controller-0"
            return states.split() == ["optimized", "non-optimized"][::1 if is_first_owner else -1]

        wait_until(has_expected_states, f"only the path to the owner of {volume_name} is optimized", interval=0.2)

    def assert_no_io_errors(self):
        assert not re.findall(r".*(?:error, dev nvme\d+n|EXT4-fs error|Buffer I/O error).*", self.read_console())
