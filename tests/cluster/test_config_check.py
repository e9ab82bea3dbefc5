"""`config check` refuses the settings with which a node could not start."""

import pytest

from harness import run_vdarray

CONFIG = """
array.secret_file = "secret"
admin.token_file = "token"
object_store.endpoint = "http://127.0.0.1:9000"
object_store.bucket = "bucket"
""" + "".join(f'[[controllers]]\nname = "c{index}"\nhost = "192.0.2.{index + 1}"\n' for index in range(2)) + "".join(
    f'[[drives]]\nname = "d{index}"\nhost = "192.0.2.{index + 10}"\nlog_path = "/log"\ndata_directory = "/data"\n'
    for index in range(7))


def check_config(directory, text):
    (directory / "vdarray.toml").write_text(text)
    return run_vdarray("config", "check", "--config", directory / "vdarray.toml", check=False)


@pytest.mark.parametrize("host", ["drive-0.example.com.", "drive_0", "2001:db8::1", "fe80::1%eth9"])
def test_a_valid_host_is_accepted(tmp_path, host):
    assert check_config(tmp_path, CONFIG.replace("192.0.2.10", host)).returncode == 0


@pytest.mark.parametrize("old_text, new_text, expected_text", [
    *(("192.0.2.10", host, "d0.host") for host in
      ["192.0.2.10 ", "192.0.2.10:7500", "192.0.2.10/24", "192.0.2.300", "http://d0", "[2001:db8::1]", "a..b",
       "0.0.0.0"]),
    ('host = "192.0.2.10"', "", "d0.host is 127.0.0.1"),
    ('"/log"', '"/log "', "d0.log_path starts or ends with a space"),
    ('"/log"', '"/log/"', "d0.log_path names a directory"),
    ('"/data"', '"$HOME/data"', "d0.data_directory needs a shell"),
    ('"secret"', '"~/secret"', "array.secret_file needs a shell"),
    ('"token"', r'"keys\token"', "admin.token_file has a control character"),
    ('"token"', '"file:///token"', "admin.token_file is a URL"),
])
def test_an_unusable_host_or_path_is_refused(tmp_path, old_text, new_text, expected_text):
    result = check_config(tmp_path, CONFIG.replace(old_text, new_text, 1))
    assert result.returncode == 1 and expected_text in result.stderr


def test_a_certificate_that_a_node_could_not_load_is_refused(tmp_path):
    for name in ["secret", "token"]:
        (tmp_path / name).write_text("0123456789abcdef")
    result = check_config(tmp_path, 'admin.tls_certificate_file = "secret"\nadmin.tls_key_file = "token"' + CONFIG)
    assert result.returncode == 1 and "cannot load admin.tls_certificate_file" in result.stderr
