"""Checks that no two headers define a type of the same name in one namespace.

That violates the one-definition rule without a diagnostic: the linker keeps one type's inline functions for both.
"""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[1]
NAMESPACE_PATTERN = re.compile(r"^namespace (vdarray[\w:]*) \{", re.MULTILINE)
TYPE_PATTERN = re.compile(r"^(?:class|struct|enum class) (?:\[\[\w+\]\] )?(\w+) [^;{\n]*\{", re.MULTILINE)


def find_violations() -> Iterator[str]:
    first_paths: dict[str, Path] = {}
    for directory in ["src", "tests", "benchmarks"]:
        for path in sorted((REPOSITORY / directory).rglob("*.h")):
            text = path.read_text()
            namespace = "".join(NAMESPACE_PATTERN.findall(text)[:1])
            for name in TYPE_PATTERN.findall(text):
                first_path = first_paths.setdefault(f"{namespace}::{name}", path)
                if first_path != path:
                    yield f"{path}: {namespace}::{name} is also defined in {first_path}; rename one"


if __name__ == "__main__":
    sys.exit("\n".join(find_violations()) or None)
