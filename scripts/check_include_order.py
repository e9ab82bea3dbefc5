"""Checks that each directory of src/ includes only the directories below it."""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

LAYERS = """common io format rpc tls encryption s3 bucket segment drive log store catalog controller
    controller/data_path replica controller/control_plane restore export frontend admin local bench cli""".split()
# These layers may be included only by the layers that assemble a process.
RESTRICTED_LAYERS = {"drive", "s3"}
ASSEMBLING_LAYERS = {"local", "cli"}


def get_layer(path: Path) -> str:
    """Returns the innermost layer that contains `path`, which is relative to src/."""
    return next((str(parent) for parent in path.parents if str(parent) in LAYERS), path.parts[0])


def is_include_allowed(layer: str, included_layer: str) -> bool:
    if included_layer in RESTRICTED_LAYERS and layer not in ASSEMBLING_LAYERS | {included_layer}:
        return False
    return included_layer in LAYERS[: LAYERS.index(layer) + 1]


def find_violations(source_directory: Path) -> Iterator[str]:
    for path in sorted([*source_directory.rglob("*.h"), *source_directory.rglob("*.cpp")]):
        layer = get_layer(path.relative_to(source_directory))
        for include in re.findall(r'^#include "(.+)"', path.read_text(), re.MULTILINE):
            included_layer = get_layer(Path(include))
            if not is_include_allowed(layer, included_layer):
                yield f"{path}: {layer}/ must not include {included_layer}/"


if __name__ == "__main__":
    sys.exit("\n".join(find_violations(Path(__file__).resolve().parents[1] / "src")) or None)
