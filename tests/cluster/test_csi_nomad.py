"""Nomad as an independent CSI client of vdarray-csi."""

import json
import os
import shutil
import subprocess

import pytest

from csi_plugin import get_endpoints, unpack_plugin
from harness import MIB, REPOSITORY, run_command, wait_until

# As root, Nomad would create cgroups on the machine.
UNPRIVILEGED_USER = "nobody"
AGENT_CONFIG = """
disable_update_check = true
bind_addr = "127.0.0.1"
log_level = "INFO"
client {
  cpu_total_compute = 4000
  options = {
    "fingerprint.denylist" = "env_aws,env_gce,env_azure,env_digitalocean,consul,vault"
    "driver.allowlist" = "raw_exec"
  }
}
consul {
  auto_advertise = false
  server_auto_join = false
  client_auto_join = false
}
"""
PLUGIN_JOB = """
job "vdarray-csi" {{
  type = "system"
  task "plugin" {{
    driver = "raw_exec"
    config {{
      command = "{program}"
      args = {arguments}
    }}
    csi_plugin {{
      id = "vdarray"
      type = "monolith"
    }}
  }}
}}
"""
VOLUME_SPECIFICATION = """
type = "csi"
plugin_id = "vdarray"
id = "{name}"
name = "{name}"
capacity_min = "{size_mib}MiB"
capability {{
  access_mode = "single-node-writer"
  attachment_mode = "file-system"
}}
{source}
"""


@pytest.fixture(scope="module")
def nomad_program():
    """Module scope makes the download precede isolated_network."""
    result = run_command(REPOSITORY / "scripts/install_conda_program.sh", "nomad", "nomad", timeout=600)
    return result.stdout.strip() or pytest.skip(result.stderr)


@pytest.fixture
def run_nomad(nomad_program, isolated_network, cluster):
    """Starts an agent that runs the plugin, and yields a function that runs a Nomad command."""
    directory = cluster.scratch_directory / "nomad"
    program = unpack_plugin(directory)
    agent_program = shutil.copy(nomad_program, directory)  # The user may lack access to the repository.
    files = {"agent.hcl": AGENT_CONFIG, "token": cluster.get_token(), "hostnqn": "nqn.2027-01.test:nomad",
             "hostid": "7b9e2a54-1c3d-4e6f-8a90-123456789abc"}
    for name, text in files.items():
        (directory / name).write_text(text)
    cluster.scratch_directory.chmod(0o755)
    run_command("chown", "--recursive", UNPRIVILEGED_USER, directory)
    environment = {"PATH": os.defpath + ":/usr/sbin", "HOME": str(directory), "TMPDIR": str(directory)}

    def run_nomad_command(*arguments, **options):
        return run_command(nomad_program, *arguments, env=environment, **options)

    def is_plugin_healthy():
        result = run_nomad_command("plugin", "status", "-json", "vdarray", check=False)
        status = json.loads(result.stdout) if result.returncode == 0 else {}
        return status.get("ControllersHealthy") == status.get("NodesHealthy") == 1

    # The end of the PID namespace also ends the plugin, which runs in its own session.
    arguments = ["unshare", "--pid", "--mount-proc", "--kill-child", "runuser", "--user", UNPRIVILEGED_USER, "--",
                 agent_program, "agent", "-dev", "-config", directory / "agent.hcl",
                 "-state-dir", directory]  # The default would make the path of the plugin's socket too long.
    with subprocess.Popen(["setpriv", "--pdeathsig=KILL", *arguments], env=environment, cwd=directory) as agent:
        try:
            wait_until(lambda: "ready" in run_nomad_command("node", "status", check=False).stdout, "Nomad is ready",
                       interval=0.5)
            plugin_arguments = ["monolith", f"--endpoints={get_endpoints(cluster)}", f"--token-file={directory}/token",
                                f"--nvme-directory={directory}"]
            job = PLUGIN_JOB.format(program=program, arguments=json.dumps(plugin_arguments))
            run_nomad_command("job", "run", "-detach", "-", input=job)
            wait_until(is_plugin_healthy, "both services of the plugin are healthy", timeout=90, interval=0.5)
            yield run_nomad_command
        finally:
            agent.kill()


def test_nomad_manages_volumes_and_snapshots(run_nomad, cluster):
    def create_volume(name, size_mib, source=""):
        specification = VOLUME_SPECIFICATION.format(name=name, size_mib=size_mib, source=source)
        run_nomad("volume", "create", "-", input=specification)
        volume = cluster.list_volumes()[name]
        assert (volume["size_bytes"], volume["labels"]["managed-by"]) == (size_mib * MIB, "csi")
        return volume["wwid"]

    volume_id = create_volume("ledger", 64)
    assert create_volume("ledger", 64) == volume_id
    assert create_volume("ledger", 128) == volume_id
    assert volume_id in run_nomad("volume", "status", "-type", "csi", "-verbose").stdout
    old_data, new_data = os.urandom(MIB), os.urandom(MIB)
    cluster.write_volume("ledger", old_data)
    run_nomad("volume", "snapshot", "create", "ledger", "nightly")
    snapshot_id = f"{volume_id}@nightly"
    assert snapshot_id in run_nomad("volume", "snapshot", "list", "-plugin", "vdarray", "-verbose").stdout
    cluster.write_volume("ledger", new_data)

    create_volume("restored", 256, f'snapshot_id = "{snapshot_id}"')
    create_volume("clone", 128, f'clone_id = "{volume_id}"')
    assert cluster.read_volume("restored", MIB) == old_data
    assert cluster.read_volume("clone", MIB) == new_data

    run_nomad("volume", "snapshot", "delete", "vdarray", snapshot_id)
    wait_until(lambda: not any(volume["is_attached"] for volume in cluster.list_volumes().values()), "NBD has closed")
    for name in ("ledger", "restored", "clone"):
        run_nomad("volume", "delete", name)
    assert cluster.list_volumes() == {}
