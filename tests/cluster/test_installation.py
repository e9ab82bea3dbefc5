"""The installed forms of the program, and the parts of the manual that come from it."""

import contextlib
import os
import re
import shlex
import subprocess

import pytest

from admin_certificate import create_admin_certificate
from harness import BINARY, CONTROLLERS, DRIVES, MIB, REPOSITORY, needs_network_namespace, run_command, run_vdarray

BUILD_DIRECTORY = BINARY.parent


def install_with_cmake(directory):
    run_command("cmake", "--install", BUILD_DIRECTORY, "--prefix", directory / "usr")


def unpack_debian_package(directory):
    run_command("cpack", "--config", BUILD_DIRECTORY / "CPackConfig.cmake", "-B", directory / "package", timeout=300)
    [package] = directory.glob("package/vdarray_*.deb")
    assert "liburing2" in run_command("dpkg-deb", "--field", package, "Depends").stdout
    run_command("dpkg-deb", "--extract", package, directory)


@pytest.mark.parametrize("install", [install_with_cmake, unpack_debian_package])
def test_the_installed_program_runs_the_demo(make_cluster, install):
    cluster = make_cluster()
    install(cluster.scratch_directory)
    prefix = cluster.scratch_directory / "usr"
    program = prefix / "bin/vdarray"
    assert all((prefix / f"lib/systemd/system/vdarray-{role}@.service").is_file() for role in ["controller", "drive"])
    run_command(program, "config", "check", "--config", prefix / "share/vdarray/vdarray.example.toml")

    run_command(program, "cluster", "up", "--directory", cluster.directory, "--base-port", cluster.base_port, cwd="/")
    output = run_command(REPOSITORY / "scripts/run_demo.sh", program, cluster.directory, cwd="/").stdout
    assert cluster.get_nbd_uri("demo", controller=1) in output


def list_anchors(page):
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def test_every_link_in_the_installed_manual_has_its_target(tmp_path):
    install_with_cmake(tmp_path)
    links = [
        (page, page.parent / path if path else page, anchor)
        for page in tmp_path.rglob("*.md")
        for path, anchor in re.findall(r"\]\((?!https?:)([^)#]*)#?([^)]*)\)", page.read_text())
    ]
    assert len(links) > 50
    assert [
        f"{page.name}: {target.name}#{anchor}"
        for page, target, anchor in links
        if not target.exists() or (anchor and anchor not in list_anchors(target))
    ] == []


def write_example_configuration(directory):
    """Edits the example as docs/installation.md says, for small nodes that share one file system."""
    text = (REPOSITORY / "packaging/vdarray.example.toml").read_text()
    text = re.sub(r'"(drive-..)"(.*)"/srv/log/log"(.*)"/srv/data"', r'"\1"\2"\1.log"\3"\1"', text)
    values = {"endpoint": '"http://127.0.0.1:9000"', "device_size": '"64MiB"'}
    for key, value in values.items():
        text = re.sub(rf"^{key} = \S+", f"{key} = {value}", text, flags=re.MULTILINE)
    # The nodes cannot see that they share a machine, so each would poll on the same CPUs, and claim gigabytes.
    text += '[io]\npoll_duration = "0s"\n[preallocation]\ncontroller_memory = "0B"\ndrive_memory = "0B"\n'
    (directory / "vdarray.toml").write_text(text)
    (directory / "credentials").write_text("[default]\naws_access_key_id = KEY\naws_secret_access_key = SECRET\n")
    for name in ["array.secret", "admin.token", "encryption.key"]:
        (directory / name).write_text(os.urandom(32).hex() + "\n")
    create_admin_certificate(directory, re.findall(r'host = "(.*?)"', text))


@pytest.fixture
def start_process():
    with contextlib.ExitStack() as stack:

        def start(*arguments, **options):
            process = stack.enter_context(subprocess.Popen([str(argument) for argument in arguments], **options))
            stack.callback(process.kill)
            return process

        yield start


@needs_network_namespace
def test_the_example_configuration_serves_only_granted_hosts(make_cluster, start_process):
    directory = make_cluster().scratch_directory
    write_example_configuration(directory)
    # A connection to 10.0.0.X in the namespace has the source address 10.0.0.1.
    script = "ip link set lo up; ip address add 10.0.0.1/16 dev lo; echo ready; exec cat"
    namespace = start_process("unshare", "--net", "sh", "-ec", script, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert namespace.stdout.readline() == b"ready\n"
    enter = ["nsenter", f"--net=/proc/{namespace.pid}/ns/net"]
    config = ["--config", directory / "vdarray.toml"]

    start_process(*enter, BINARY, "object-store", *config, "--port=9000", "--data-directory", directory / "bucket")
    for name in DRIVES:
        start_process(*enter, BINARY, "drive", *config, "--name", name)
    run_command(*enter, BINARY, "array", "create", *config)
    for name in CONTROLLERS:
        start_process(*enter, BINARY, "controller", *config, "--name", name)
    run_command(*enter, BINARY, "status", "--wait-until-healthy", "1m", *config)
    run_command(*enter, BINARY, "volume", "create", "ledger", "--size", "1MiB", *config)
    run_command(*enter, BINARY, "host", "add", "db-1", "--address", "10.0.0.1", *config)

    sample, copy = directory / "sample", directory / "copy"
    sample.write_bytes(os.urandom(MIB))
    refusal = run_command(*enter, BINARY, "host", "grant", "db-1", "ledger", *config, check=False)
    assert "hosts.allow_unauthenticated" in refusal.stderr
    output = run_command(*enter, BINARY, "host", "add-secret", "db-1", *config).stdout
    secret = dict(word.split("=", 1) for word in shlex.split(output, comments=True))
    (directory / "keys.psk").write_text(f"{secret['NBD_USER']}:{secret['NBD_KEY']}\n")
    uris = [f"nbds://{secret['NBD_USER']}@{address}/ledger?tls-psk-file={directory}/keys.psk"
            for address in ["10.0.0.10", "10.0.0.11"]]
    assert run_command(*enter, "nbdinfo", uris[0], check=False).returncode != 0
    run_command(*enter, BINARY, "host", "grant", "db-1", "ledger", *config)
    run_command(*enter, "nbdcopy", sample, uris[0])
    run_command(*enter, "nbdcopy", uris[1], copy)
    assert copy.read_bytes() == sample.read_bytes()
    run_command(*enter, BINARY, "host", "revoke", "db-1", "ledger", *config)
    assert run_command(*enter, "nbdinfo", uris[1], check=False).returncode != 0


def test_an_unknown_subcommand_is_named_beside_the_known_ones():
    error = run_vdarray("volume", "lst", check=False).stderr
    assert '"lst" is not a subcommand' in error and "resize" in error


def test_help_describes_every_command_and_option():
    commands = [[]]
    for command in commands:
        text = run_vdarray(*command, "--help").stdout
        # A description follows on the same line, or on the next one if the option is long.
        entries = re.findall(r"^  (\S.*(?:\n {3,}\S.*)?)", text, re.MULTILINE)
        assert [entry for entry in entries if not re.search(r" (?!Excludes)[A-Z]+[a-z]", entry)] == []
        commands += [[*command, name] for name in re.findall(r"^  (\S+)", text.partition("Subcommands:")[2], re.M)]
    assert ["controller", "drain"] in commands


def test_the_manual_lists_the_current_configuration_keys():
    key_tables = run_vdarray("config", "keys").stdout.strip()
    assert key_tables in (REPOSITORY / "docs/configuration.md").read_text(), "run `make docs`"
