"""The installed forms of the program, and the parts of the manual that come from it."""

import pytest

from harness import BINARY, REPOSITORY, run_command, run_vdarray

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


def test_the_manual_lists_the_current_configuration_keys():
    key_tables = run_vdarray("config", "keys").stdout.strip()
    assert key_tables in (REPOSITORY / "docs/configuration.md").read_text(), "run `make docs`"
