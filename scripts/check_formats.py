#!/usr/bin/python3
"""Fails if a stored or wire format differs from the record of its feature version. See docs/formats/changes.md."""

import argparse
import difflib
import hashlib
import re
import sys
from collections.abc import Iterator
from pathlib import Path

# These encode values by hand, so the record has a digest of their code.
ENCODER_PATTERNS = [
    "admin/events/event_archive.cpp", "catalog/snapshot_table.cpp", "common/codec.h", "common/erasure_code.cpp",
    "drive/log_ring.cpp", "drive/mirrored_value.cpp", "drive/slots/slot_table.cpp", "encryption/block_cipher.cpp",
    "encryption/data_keys.cpp", "format/*.cpp", "rpc/frame.cpp", "rpc/handshake.cpp", "store/block_codec.cpp",
    "store/block_version.h", "store/bloom_filter.*", "store/chunk.cpp", "store/manifest.cpp", "store/map_page.cpp",
]
# The record has every constant and constexpr function of these.
CONSTANT_PATTERNS = ["common/types.h", "drive/log_layout.h", "format/*.h", "rpc/frame.h", "store/block.h",
                     "store/chunk.h"]
TOKEN_PATTERN = re.compile(
    r"""//.*|/\*[\s\S]*?\*/|^#(?:.*\\\n)*.*|"(?:\\.|[^"\\])*"|\d[\w']*|'(?:\\.|[^'\\])+'|\w+|\S""", re.MULTILINE
)
FIELD_MACROS = {"VDARRAY_FIELDS": "positional", "VDARRAY_TAGGED_FIELDS": "tagged"}

Tokens = list[str]
Formats = dict[str, list[str]]  # The members of each definition, by a heading such as "tagged Catalog".


def read_tokens(path: Path) -> Tokens:
    return [token for token in TOKEN_PATTERN.findall(path.read_text()) if not token.startswith(("//", "/*", "#"))]


def format_tokens(tokens: Tokens) -> str:
    return re.sub(r"(?<=[<({\[:.]) | (?=[<>(){}\[\]:.,;])", "", " ".join(tokens))


def split_tokens(tokens: Tokens, separator: str) -> Iterator[Tokens]:
    """Splits at each `separator` outside brackets. With ";", a function body or a field macro also ends a part."""
    start = depth = 0
    for index, token in enumerate(tokens):
        depth += (token in ("(", "{")) - (token in (")", "}"))
        if depth > 0:
            continue
        ends_body = token == "}" and tokens[index + 1:index + 2] not in ([";"], [","])
        if token == separator or (separator == ";" and (ends_body or (token == ")" and tokens[start] in FIELD_MACROS))):
            if part := tokens[start:index + (token != separator)]:
                yield part[2:] if part[0] in ("public", "private", "protected") else part
            start = index + 1
    if tokens[start:]:
        yield tokens[start:]


def get_body(statement: Tokens) -> Tokens:
    return statement[statement.index("{") + 1:-1]


def get_name_parts(heading: str) -> list[str]:
    return heading.split()[1].split("::")


def find_variable_name(statement: Tokens) -> str | None:
    match = re.match(r"(?!using |struct |enum |class )[^(){}=]+? (\w+)(?: [={\[].*| : \d.*)?$", " ".join(statement))
    return match[1] if match and match[1] != "operator" else None


class FormatCollector:
    """Finds the encoded structs, and the types and constants that they name."""

    def __init__(self, source_directory: Path) -> None:
        self._definitions: Formats = {}
        self._root_headings: set[str] = set()
        self._members: dict[str, dict[str, str]] = {}  # The declarations, by struct and member name.
        constant_paths = {path for pattern in CONSTANT_PATTERNS for path in source_directory.glob(pattern)}
        for path in sorted([*source_directory.rglob("*.h"), *source_directory.rglob("*.cpp")]):
            # Standards define the client protocols, and the others are no part of a node.
            if path.relative_to(source_directory).parts[0] not in ("frontend", "s3", "tls", "bench", "local", "cli"):
                tokens = read_tokens(path)
                assertions = " ".join(re.findall(r"static_assert [^;]*", " ".join(tokens)))
                self._raw_names = re.findall(r"sizeof \( (\w+) \) = =", assertions)
                self._has_format_constants = path in constant_paths
                self._visit_scope(tokens, "")
        for pattern in ENCODER_PATTERNS:
            for path in sorted(source_directory.glob(pattern)):
                digest = hashlib.sha256(" ".join(read_tokens(path)).encode()).hexdigest()[:16]
                self._add_definition(f"encoder {path.relative_to(source_directory)}", [digest], is_root=True)

    def collect_formats(self) -> Formats:
        formats: Formats = {}
        headings = self._root_headings
        while headings:
            formats |= {heading: self._definitions[heading] for heading in headings}
            headings = {other for heading in headings for other in self._list_references(heading)} - formats.keys()
        return dict(sorted(formats.items()))

    def _list_references(self, heading: str) -> Iterator[str]:
        names = set(re.findall(r"\w+", " ".join(self._definitions[heading])))
        visible_scopes = names | set(get_name_parts(heading))
        for other in self._definitions:
            *scopes, name = get_name_parts(other)
            if name in names and visible_scopes.issuperset(scopes):
                yield other

    def _add_definition(self, heading: str, members: list[str], is_root: bool = False) -> None:
        self._definitions.setdefault(heading, []).extend(members)
        if is_root:
            self._root_headings.add(heading)

    def _visit_scope(self, tokens: Tokens, prefix: str) -> None:
        for statement in split_tokens(tokens, ";"):
            text = " ".join(statement)
            if re.match(r"namespace [^=]*?{", text):
                self._visit_scope(get_body(statement), prefix)
            elif match := re.match(r"enum (?:class )?(\w+)([^{]*){", text):
                values = [format_tokens(value) for value in split_tokens(get_body(statement), ",")]
                self._add_definition(f"enum {prefix}{match[1]}", [match[2].strip() or ": int", *values])
            elif match := re.match(r"(?:template <.*?> )?(?:struct|class) (\w+)([^{(]*){.*}$", text):
                self._visit_struct(prefix + match[1], match[2].strip(": "), get_body(statement))
            elif match := re.match(r"using (\w+) =", text):
                self._add_definition(f"alias {prefix}{match[1]}", [format_tokens(statement[3:])], match[1] == "Reply")
            elif match := re.match(r"(?:static |inline )?constexpr [^({=]*?(\w+) [({=]", text):
                self._add_definition(f"constant {prefix}{match[1]}", [format_tokens(statement)],
                                     self._has_format_constants or match[1] == "kType")

    def _visit_struct(self, name: str, base_name: str, body: Tokens) -> None:
        self._visit_scope(body, name + "::")
        statements = list(split_tokens(body, ";"))
        members = {variable: format_tokens(statement) for statement in statements
                   if (variable := find_variable_name(statement)) and statement[0] != "static"}
        members = self._members[name] = self._members.get(base_name, {}) | members
        for statement in statements:
            if statement[0] in FIELD_MACROS:
                fields = [members.get(field[0], format_tokens(field)) for field in split_tokens(statement[2:-1], ",")]
                return self._add_definition(f"{FIELD_MACROS[statement[0]]} {name}", fields, is_root=True)
        visitors = [format_tokens(statement) for statement in statements if statement[:2] == ["void", "visit_fields"]]
        self._add_definition(f"raw {name}", [*members.values(), *visitors], bool(visitors) or name in self._raw_names)


def format_record(release: str, formats: Formats) -> str:
    blocks = ["\n    ".join([heading, *members]) for heading, members in formats.items()]
    return "\n\n".join([f"Written by `make formats` for release {release}", *blocks]) + "\n"


def parse_record(path: Path) -> tuple[str, Formats]:
    title, *blocks = path.read_text().rstrip("\n").split("\n\n")
    return title.split()[-1], {lines[0]: lines[1:] for lines in (block.split("\n    ") for block in blocks)}


def list_incompatibilities(previous: Formats, current: Formats) -> Iterator[str]:
    """Yields the changes after which nodes of the two feature versions would misread each other."""
    kinds = {name: kind for kind, name in map(str.split, current)}
    for heading, members in previous.items():
        kind, name = heading.split()
        new_members = current.get(heading, [])
        if name not in kinds:
            continue
        if kind == "tagged":
            pairs = zip(members, new_members)
            if len(new_members) < len(members) or any(old != new and "kRemovedField" not in new for old, new in pairs):
                yield f"{heading}: fields may only be appended"
        elif kind == "enum":
            numbered = all("=" in member for member in new_members[1:])
            if not (set(members) <= set(new_members) if numbered else new_members[:len(members)] == members):
                yield f"{heading}: existing values must keep their numbers"
        elif (kind in ("positional", "raw", "alias") or name in ("kProtocolVersion", "kFormatVersion")) and (
                new_members != members):
            yield f"{heading}: it must not change; add a tagged field, a struct or a message"


def find_value(path: Path, pattern: str) -> str:
    [value] = re.findall(pattern, path.read_text())
    return str(value)


def check_formats(repository: Path, should_update: bool, has_same_bytes: bool) -> str | None:
    """Returns an error message, or None."""
    version = int(find_value(repository / "src/common/release.cpp", r"kMaxFeatureVersion = (\d+)"))
    release = find_value(repository / "CMakeLists.txt", r"project\(vdarray VERSION (\S+)")
    path, previous_path = (repository / f"tests/data/formats-{number}.txt" for number in (version, version - 1))
    formats = FormatCollector(repository / "src").collect_formats()
    if version > 1 and (errors := list(list_incompatibilities(parse_record(previous_path)[1], formats))):
        return "\n".join([f"These changes are incompatible with feature version {version - 1}:", *errors])
    recorded_release, recorded = parse_record(path) if path.exists() else (release, {})
    if formats == recorded:
        return None
    is_released = recorded_release != release or (repository / f"tests/data/array-{release}.tar.xz").exists()
    old_text, new_text = format_record(recorded_release, recorded), format_record(recorded_release, formats)
    if should_update and (has_same_bytes or not is_released):
        path.write_text(new_text)
        return None
    difference = difflib.unified_diff(old_text.splitlines(), new_text.splitlines(), path.name, "src", lineterm="")
    advice = "It is not released yet, so run `make formats`."
    if is_released:
        advice = (f"Release {recorded_release} has it, so raise the project's version and kMaxFeatureVersion, and run "
                  "`make formats`. If no stored or sent byte changes, run `make formats FORMATS_ARGS=--same-bytes`.")
    return "\n".join([*difference, f"The formats of feature version {version} have changed. {advice}"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--update", action="store_true", help="rewrite the record of an unreleased feature version")
    parser.add_argument("--same-bytes", action="store_true", help="also that of a released one, after a refactoring")
    parser.add_argument("--repository", type=Path, default=Path(__file__).resolve().parents[1])
    arguments = parser.parse_args()
    sys.exit(check_formats(arguments.repository, arguments.update, arguments.same_bytes))


if __name__ == "__main__":
    main()
