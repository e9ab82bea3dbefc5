"""Checks that every acknowledged administrative change has its own record in the audit log."""

import collections
import re

from records import TOKEN_NAME, Violation

# For each command, a pattern for its record's description. The group is the first volume or snapshot that it names.
DESCRIPTION_PATTERNS = {
    ("snapshot", "create"): r'POST /v1/snapshots .*"name":"([^"]+)"',
    ("snapshot", "delete"): r'POST /v1/snapshot-deletions.*"snapshots":\["([^"]+)"',
    ("volume", "clone"): r'POST /v1/clones .*"snapshot":"([^"]+)"',
    ("volume", "rollback"): r'POST /v1/rollbacks.*"snapshots":\["([^"]+)"',
    ("volume", "delete"): r'DELETE /v1/volumes/([^?]+)',
    ("volume", "undelete"): r'POST /v1/deleted-volumes/([^/]+)/undelete',
    ("host", "grant"): r'POST /v1/hosts/[^/]+/grant .*"volumes":\["([^"]+)"',
}


def get_subject(command):
    return command.arguments[3 if command.arguments[0] == "host" else 2]


def check_audit_log(commands, events):
    """events is the output of `vdarray events --json`. A crash may leave the result of a change unknown."""
    descriptions = {event["id"]: event["description"] for event in events
                    if event["kind"] == "change" and event["user"] == TOKEN_NAME
                    and event["result"].partition(":")[0] in ("ok", "unknown")}
    record_counts = collections.Counter(
        (*words, match[1]) for description in descriptions.values() for words, pattern in DESCRIPTION_PATTERNS.items()
        if (match := re.match(pattern, description)))
    violations = []
    for command in commands:
        key = (*command.arguments[:2], get_subject(command))
        record_counts[key] -= command.is_acknowledged
        if command.is_acknowledged and record_counts[key] < 0:
            summary = f"`{' '.join(command.arguments)}` succeeded at {command.end_time:.3f}"
            violations.append(Violation("missing audit record", summary))
    return violations
