"""A Container Storage Interface plugin for vdarray. See docs/csi.md."""
