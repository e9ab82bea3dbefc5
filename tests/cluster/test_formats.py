"""scripts/check_formats.py, on the repository and on edited copies of its sources."""

import re
import shutil

import pytest
from harness import REPOSITORY, run_command

ADD_TAGGED_FIELD = ("catalog/catalog.h", r"(VDARRAY_TAGGED_FIELDS\(quota_bytes.*)\)", r"int added; \1, added)")
ADD_POSITIONAL_FIELD = ("format/log_messages.h", r"(VDARRAY_FIELDS\(shard, epoch, view)\)", r"int added; \1, added)")


def run_check(repository, *options):
    return run_command(REPOSITORY / "scripts/check_formats.py", "--repository", repository, *options, check=False)


def edit_source(repository, path, pattern, replacement):
    text, count = re.subn(pattern, replacement, (repository / "src" / path).read_text(), count=1)
    assert count == 1
    (repository / "src" / path).write_text(text)


@pytest.fixture(scope="module")
def released_sources(tmp_path_factory):
    """The sources after the release of feature version 1."""
    directory = tmp_path_factory.mktemp("released")
    shutil.copytree(REPOSITORY / "src", directory / "src")
    edit_source(directory, "common/release.cpp", r"(kMaxFeatureVersion =) \d+", r"\1 1")
    (directory / "tests/data").mkdir(parents=True)
    (directory / "CMakeLists.txt").write_text("project(vdarray VERSION 1.0.0 LANGUAGES CXX)")
    assert "not released yet" in run_check(directory).stderr
    assert run_check(directory, "--update").returncode == 0
    (directory / "tests/data/array-1.0.0.tar.xz").touch()
    return directory


@pytest.fixture
def repository(released_sources, tmp_path):
    return shutil.copytree(released_sources, tmp_path / "copy")


def test_formats_match_the_record_of_their_feature_version():
    result = run_check(REPOSITORY)
    assert result.returncode == 0, result.stderr


def test_each_kind_of_change_to_a_released_version_is_refused(repository):
    edits = {
        "int added": ADD_TAGGED_FIELD,
        "uint32_t quota_bytes": ("catalog/catalog.h", "uint64_t quota_bytes", "uint32_t quota_bytes"),
        "kAddedState": ("catalog/catalog.h", "kPending, kActive", "kPending, kAddedState, kActive"),
        "kAddedMessage": ("format/message_type.h", "kHello = 1,", "kHello = 1, kAddedMessage = 999,"),
        "uint64_t length:50": ("format/record.h", "length : 51", "length : 50"),
        "int8_t": ("common/types.h", "VolumeId = uint32_t", "VolumeId = int8_t"),
        "constexpr MirroredRegion kSuperblockRegion{1": ("drive/log_layout.h", r"Region\{0", "Region{1"),
    }
    for edit in edits.values():
        edit_source(repository, *edit)
    edit_source(repository, "format/object_keys.cpp", '"marker"', '"other"')
    result = run_check(repository, "--update")
    assert result.returncode == 1 and "raise the project's version and kMaxFeatureVersion" in result.stderr
    assert [line for line in edits if f"\n+    {line}" not in result.stderr] == []
    assert "encoder format/object_keys.cpp\n-" in result.stderr


def test_comments_need_no_update_and_a_renaming_needs_confirmation(repository):
    edit_source(repository, "format/object_keys.cpp", "namespace {", "// A comment.\nnamespace {")
    assert run_check(repository).returncode == 0
    edit_source(repository, "format/record.h", "origin_session = 0", "session = 0")
    assert run_check(repository).returncode == 1
    assert run_check(repository, "--update", "--same-bytes").returncode == 0


def test_next_feature_version_may_only_add_to_the_formats(repository):
    (repository / "CMakeLists.txt").write_text("project(vdarray VERSION 1.1.0 LANGUAGES CXX)")
    edit_source(repository, "common/release.cpp", "kMaxFeatureVersion = 1", "kMaxFeatureVersion = 2")
    edit_source(repository, *ADD_TAGGED_FIELD)
    assert run_check(repository, "--update").returncode == 0
    assert "int added" in (repository / "tests/data/formats-2.txt").read_text()
    edit_source(repository, *ADD_POSITIONAL_FIELD)
    edit_source(repository, "catalog/catalog.h", "quota_bytes, reserved_bytes", "reserved_bytes, quota_bytes")
    error = run_check(repository, "--update").stderr
    assert "positional ShardPromise: it must not change" in error
    assert "tagged SpaceLimits: fields may only be appended" in error
