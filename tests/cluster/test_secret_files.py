"""Secret files work as editors save them, and `config check` refuses those that a node would."""

import shutil

import pytest

from admin_certificate import create_admin_certificate
from harness import REPOSITORY, run_vdarray

SECRET = "0123456789abcdef"
CREDENTIALS = f"[default]\naws_access_key_id = key\naws_secret_access_key = {SECRET}\n"


@pytest.fixture
def config_path(tmp_path):
    for name, text in {"array.secret": SECRET, "admin.token": SECRET, "credentials": CREDENTIALS}.items():
        (tmp_path / name).write_text(text)
    (tmp_path / "encryption.key").write_text(4 * SECRET)
    create_admin_certificate(tmp_path, ["10.0.0.10"])
    shutil.copy(REPOSITORY / "packaging/vdarray.example.toml", tmp_path)
    return tmp_path / "vdarray.example.toml"


@pytest.mark.parametrize(
    "name, content, expected_text",
    [
        ("credentials", CREDENTIALS.replace("= key", "= \u201ckey\u201d").encode(), "line 2: aws_access_key_id"),
        ("credentials", CREDENTIALS.replace("default", "other").encode(), "[default]"),
        ("credentials", CREDENTIALS.encode("utf-16"), "UTF-16"),
        ("credentials", None, "No such file"),
        ("array.secret", b"short", "but it has 5"),
        ("array.secret", SECRET.encode("utf-16"), "UTF-16"),
        ("admin.token", f"{SECRET} # token".encode(), "character 17 is a space"),
        ("encryption.key", f"{4 * SECRET}\n{SECRET}".encode(), "line 2 has 16 digits"),
        ("encryption.key", (4 * SECRET).encode("utf-16"), "UTF-16"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_config_check_names_an_unusable_file(config_path, name, content, expected_text):
    assert "Not checked" not in run_vdarray("config", "check", "--config", config_path).stdout
    config_path.with_name(name).unlink()
    if content:
        config_path.with_name(name).write_bytes(content)
    result = run_vdarray("config", "check", "--config", config_path, check=False)
    assert result.returncode == 1 and name in result.stderr and expected_text in result.stderr
    assert SECRET not in result.stderr


def test_secrets_with_a_byte_order_mark_equal_those_without(cluster):
    cluster.kill_nodes("controller-1")
    for path in [cluster.directory / "array.secret", cluster.directory / "admin.token", cluster.key_path]:
        path.write_text(path.read_text().strip() + "\r\n", encoding="utf-8-sig")
    cluster.start_node("controller-1")
    cluster.wait_until_healthy()
