"""`vdarray apply`."""

import json

import pytest

from harness import GIB, MIB

STATE = """
[[volumes]]
name = "data"
size = "2GiB"
group = "ledger"
iops = 1000
labels = { team = "payments" }

[[volumes]]
name = "log"
size = "1GiB"
group = "ledger"
reserve = "1MiB"

[[groups]]
name = "ledger"
quota = "10GiB"

[[hosts]]
name = "db-1"
nqn = "nqn.2014-08.org.example:db-1"
addresses = ["192.0.2.1"]
volumes = [
    "data",
    "log",
]

[[schedules]]
name = "daily"
group = "ledger"
every = "1d"
keep = 7
"""


def run_apply(cluster, content, *options, **run_options):
    path = cluster.scratch_directory / "state.toml"
    path.write_bytes(content.encode() if isinstance(content, str) else content)
    return cluster.run_cli("apply", path, "--json", *options, **run_options)


def list_changes(cluster, content, *options):
    changes = json.loads(run_apply(cluster, content, *options).stdout)["changes"]
    return [f"{change['action']} {change['kind']} {change['name']}" for change in changes]


def get_hosts(cluster):
    return {host["name"]: host for host in cluster.run_json("host", "list")}


@pytest.fixture(scope="module")
def applied_cluster(shared_cluster):
    run_apply(shared_cluster, STATE)
    return shared_cluster


def test_a_file_is_planned_applied_changed_and_pruned(cluster):
    expected_changes = ["create volume data", "create volume log", "change group ledger", "create host db-1",
                        "grant host db-1", "create schedule daily"]
    assert list_changes(cluster, STATE, "--dry-run") == expected_changes
    assert cluster.list_volumes() == {}
    assert list_changes(cluster, STATE) == expected_changes
    assert list_changes(cluster, STATE) == list_changes(cluster, STATE, "--prune") == []
    data, log = cluster.list_volumes().values()
    assert (data["size_bytes"], data["iops_limit"], data["labels"]) == (2 * GIB, 1000, {"team": "payments"})
    assert (log["reserved_bytes"], log["shard"]) == (MIB, data["shard"])
    assert cluster.run_json("volume", "groups")[0]["quota_bytes"] == 10 * GIB
    assert get_hosts(cluster)["db-1"]["volumes"] == ["data", "log"]
    assert cluster.run_json("snapshot", "schedules")[0]["keep_count"] == 7

    cluster.create_volumes("unlisted")
    cluster.run_cli("volume", "create", "foreign", "--size", "1G", "--label", "managed-by=other")
    cluster.run_cli("host", "add", "unlisted", "--address", "192.0.2.7")
    cluster.run_cli("host", "grant", "unlisted", "data")
    cluster.run_cli("host", "add", "node", "--address", "192.0.2.8")
    cluster.create_volumes("deleted")
    cluster.run_cli("snapshot", "create", "granted", "data")
    cluster.run_cli("host", "grant", "node", "data", "data@granted", "deleted")
    cluster.run_cli("volume", "delete", "deleted")
    for host in ["db-1", "node"]:
        cluster.run_cli("host", "grant", host, "foreign")
    changed = STATE.replace("2GiB", "3GiB").replace('    "log",\n', "").replace("keep = 7", "keep = 2")
    changed = changed.replace('"192.0.2.1"', '"192.0.2.1", "192.0.2.2"').replace("iops = 1000\n", "")
    assert list_changes(cluster, changed) == ["change volume data", "change host db-1", "change schedule daily"]
    assert cluster.list_volumes()["data"]["iops_limit"] == 1000
    assert get_hosts(cluster)["db-1"]["volumes"] == ["data", "log", "foreign"]
    with cluster.open_volume("unlisted"):
        assert "is attached" in run_apply(cluster, changed, "--prune", check=False).stderr
    assert len(get_hosts(cluster)) == 3
    assert list_changes(cluster, "", "--prune") == []
    assert list_changes(cluster, changed, "--prune") == [
        "revoke host node", "delete host unlisted", "delete volume unlisted", "revoke host db-1"]
    assert list_changes(cluster, changed, "--prune") == []
    assert list(cluster.list_volumes()) == ["data", "log", "foreign"]
    assert {name: host["volumes"] for name, host in get_hosts(cluster).items()} == {
        "db-1": ["data", "foreign"], "node": ["foreign"]}
    events = cluster.run_cli("events").stdout
    summary = "revoke host node: data deleted data@granted, delete host unlisted, delete volume unlisted"
    assert f"ok: 4 change(s), {summary}" in events
    cluster.run_cli("volume", "undelete", "unlisted")
    cluster.run_cli("volume", "undelete", "deleted")
    assert get_hosts(cluster)["node"]["volumes"] == ["foreign"]
    cluster.run_cli("snapshot", "delete", "data@granted")


@pytest.mark.parametrize("old_text, new_text, expected_text", [
    ('size = "2GiB"', "size = 2GiB", "quotes"),
    ('size = "2GiB"', 'size = "2 gallons"', "size"),
    ('size = "2GiB"', 'size = "1MiB"', "cannot shrink"),
    ('size = "2GiB"', 'sise = "2GiB"', "unknown key"),
    ("iops = 1000", "iops = -1", "integer"),
    ('name = "log"', 'name =  "data"', "listed twice"),
    ('name = "log"', 'name = "l g"', "not valid"),
    ('group = "ledger"', 'group = "other"', "cannot change"),
    ('team = "payments"', '"a b" = "payments"', "label key"),
    ('quota = "10GiB"', 'quota = "10"', "too small"),
    ('"log",', '"absent",', "does not exist"),
    ("nqn.2014-08.org.example:db-1", "db-1.example", "NQN"),
    ("192.0.2.1", "192.0.2.300", "not valid"),
    ("192.0.2.1", "192.0.2.2", "cannot lose"),
    ('every = "1d"', 'every = "soon"', "every"),
    ("[[groups]]", "[[group]]", "unknown table"),
    ("[[groups]]", '[[volumes]]  # New.\nname = "sizeless"\n[[groups]]', "needs a size"),
])
def test_a_bad_file_changes_nothing_and_the_error_names_the_line(applied_cluster, old_text, new_text, expected_text):
    content = '[[volumes]]\nname = "new"\nsize = "1GiB"\n' + STATE.replace(old_text, new_text, 1)
    line_number = content[:content.index(new_text.partition("\n")[0])].count("\n") + 1
    result = run_apply(applied_cluster, content, check=False)
    message = json.loads(result.stderr)["error"]
    assert result.returncode == 1 and f"state.toml: line {line_number}: " in message and expected_text in message
    assert list(applied_cluster.list_volumes()) == ["data", "log"]


@pytest.mark.parametrize("content", [
    STATE.encode("utf-8-sig"), STATE.replace("\n", "\r\n"), STATE.strip(), STATE.replace('"2GiB"', '"2 gib"'),
    STATE.replace('"2GiB"', str(2 * GIB)), STATE.replace("1000", '"1000"'),
], ids=["bom", "crlf", "no-final-newline", "spaced-unit", "bytes", "quoted-count"])
def test_another_form_of_a_file_means_the_same_state(applied_cluster, content):
    assert list_changes(applied_cluster, content, "--prune") == []


def test_the_largest_number_of_volumes_fits_in_one_file(cluster):
    volumes = "".join(f'[[volumes]]\nname = "volume-{index}"\nsize = "300GB"\n' for index in range(8192))
    hosts = "".join(f'[[hosts]]\nname = "host-{index}"\nnqn = "nqn.2014-08.org.example:{index}"\n'
                    f'volumes = ["volume-{index}"]\n' for index in range(1024))
    assert len(list_changes(cluster, volumes + hosts)) == 8192 + 2 * 1024
    assert list_changes(cluster, volumes + hosts) == []
    result = run_apply(cluster, '\n[[volumes]]\nname = "excess"\nsize = "1GB"', check=False)
    assert "line 2: volume excess would exceed" in result.stderr


def test_an_excessive_reservation_names_its_line(applied_cluster):
    content = '[[volumes]]\nname = "new"\nsize = "1PB"\nreserve = "1PB"\n'
    assert "line 4: only" in run_apply(applied_cluster, content, check=False).stderr
    assert "new" not in applied_cluster.list_volumes()
