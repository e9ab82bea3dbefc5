"""Distributes the cluster tests and the reproductions among the workers of pytest-xdist."""

import collections
import itertools

import pytest
from xdist.scheduler import LoadScopeScheduling

REPRODUCTIONS_PER_MODULE = 3


def is_reproduction(node_id):
    return node_id.startswith("tests/reproductions/")


class WorkUnitScheduling(LoadScopeScheduling):
    """Gives a worker one reproduction or one whole module at a time, so a module's fixtures are set up once."""

    def _split_scope(self, node_id):
        return node_id if is_reproduction(node_id) else node_id.partition("::")[0]


def pytest_xdist_make_scheduler(config, log):
    return WorkUnitScheduling(config, log) if config.getvalue("dist") == "loadscope" else None


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(items):
    """Starts the largest modules first, and interleaves them with the reproductions, which need less CPU time."""
    modules = collections.defaultdict(list)
    for item in items:
        if not is_reproduction(item.nodeid):
            modules[item.path].append(item)
    reproductions = iter([item for item in items if is_reproduction(item.nodeid)])
    items.clear()
    for module_items in sorted(modules.values(), key=len, reverse=True):
        items += [*module_items, *itertools.islice(reproductions, REPRODUCTIONS_PER_MODULE)]
    items += reproductions
