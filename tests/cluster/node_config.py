"""Edits the configuration file of a local array as an administrator would."""

import json
import tomllib


def read_config(cluster):
    return tomllib.loads(cluster.config_path.read_text())


def write_config(path, config):
    lines = []
    for name, section in config.items():
        is_list = isinstance(section, list)
        for table in section if is_list else [section]:
            lines.append(f"[[{name}]]" if is_list else f"[{name}]")
            lines += [f"{key} = {json.dumps(value)}" for key, value in table.items()]
    path.write_text("\n".join(lines) + "\n")


def find_node(config, name):
    return next(node for node in config["controllers"] + config["drives"] if node["name"] == name)
