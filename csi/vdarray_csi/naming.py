"""The names and labels of the objects that the plugin creates on the array."""

import hashlib
import re

OWNER_LABELS = {"managed-by": "csi"}


def is_managed(labels: dict[str, str]) -> bool:
    return OWNER_LABELS.items() <= labels.items()


def compute_digest(text: str) -> str:
    return hashlib.sha256(text.encode()).hexdigest()[:32]


def make_array_name(csi_name: str) -> str:
    """Returns `csi_name` if the array accepts it, and otherwise a valid prefix with a digest."""
    if re.fullmatch(r"[A-Za-z0-9][A-Za-z0-9._-]{0,62}", csi_name):
        return csi_name
    return f"csi-{re.sub(r'[^A-Za-z0-9._-]', '-', csi_name)[:26]}-{compute_digest(csi_name)}"
