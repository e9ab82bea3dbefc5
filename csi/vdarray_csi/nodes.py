"""The hosts of nodes. A node's CSI id is NAME/NQN, and either part can change while it has attachments."""

from collections import Counter

from grpc import StatusCode

from .array_client import ArraySession, Host
from .errors import CsiError
from .naming import OWNER_LABELS, compute_digest, make_array_name

# The node that uses a host. It detects machines that share an NQN, which a revocation could not fence separately.
NODE_LABEL = "csi/node"
# The first value of NODE_LABEL, or "" if the host had grants under an unknown name.
FIRST_NODE_LABEL = "csi/first-node"
# Orders the hosts that have had one node name, such as the installations of a node. 0 if absent.
GENERATION_LABEL = "csi/generation"
# The volume label with this prefix and a digest of a host's NQN has the node name of that host's attachment. It is
# absent if that name equals FIRST_NODE_LABEL, because a volume can have more attachments than labels.
ATTACHED_NODE_PREFIX = "csi/attached-node/"
MAX_HOST_COUNT = 1024  # Of an array.


def is_node_host(host: Host) -> bool:
    return NODE_LABEL in host["labels"] or FIRST_NODE_LABEL in host["labels"]


def get_first_node_name(host: Host) -> str:
    return host["labels"].get(FIRST_NODE_LABEL, host["labels"].get(NODE_LABEL, ""))


def get_generation(host: Host) -> int:
    text = host["labels"].get(GENERATION_LABEL, "")
    return int(text) if text.isdecimal() else 0


def make_attached_node_key(host: Host) -> str:
    return ATTACHED_NODE_PREFIX + compute_digest(host["nqn"])


def make_host_labels(hosts: list[Host], host: Host | None, node_name: str) -> dict[str, str]:
    """Returns the labels that make `host`, or a new one if it is None, the newest host of `node_name`."""
    first_name = node_name
    if host and (host["volumes"] or is_node_host(host)):
        first_name = get_first_node_name(host)
    generations = [get_generation(other) + 1 for other in hosts
                   if other is not host and node_name in (other["labels"].get(NODE_LABEL), get_first_node_name(other))]
    generation = max([get_generation(host) if host else 0, *generations])
    return {NODE_LABEL: node_name, FIRST_NODE_LABEL: first_name, GENERATION_LABEL: str(generation)}


def remove_idle_host(session: ArraySession, hosts: list[Host]) -> None:
    """Removes one host that the plugin has added, and would add again at its node's next attachment.

    CSI has no call for the removal of a node. The array refuses the request after a concurrent grant to that host.
    """
    name_counts = Counter(name for host in hosts
                          for name in {host["labels"].get(NODE_LABEL), get_first_node_name(host)})
    for host in hosts:
        is_in_use = host["volumes"] or host["deleted_volumes"] or host.get("unconfirmed_revocations")
        is_recreatable = OWNER_LABELS.items() <= host["labels"].items() and not host["secret_ids"]
        # select_detached_hosts needs the generations of all hosts that share a node name.
        if not is_in_use and is_recreatable and name_counts[get_first_node_name(host)] == 1:
            session.send_request("DELETE", f"hosts/{host['name']}")
            return


def register_node(session: ArraySession, hosts: list[Host], node_id: str) -> Host:
    """Returns the host that has the node's NQN, and adds one if there is none."""
    node_name, _, nqn = node_id.partition("/")
    if not node_name or not nqn.startswith("nqn."):
        raise CsiError(StatusCode.NOT_FOUND, f"node_id {node_id!r} does not have the form NAME/NQN")
    host = next((host for host in hosts if host["nqn"] == nqn), None)
    if host is None:
        if len(hosts) >= MAX_HOST_COUNT:
            remove_idle_host(session, hosts)
        name = make_array_name(node_name)
        if any(host["name"] == name for host in hosts):  # For example, the node was reinstalled with a new NQN.
            name = make_array_name(node_id)
        body = {"name": name, "nqn": nqn, "labels": OWNER_LABELS | make_host_labels(hosts, None, node_name)}
        new_host: Host = session.send_request("POST", "hosts", body)
        return new_host
    current_name = host["labels"].get(NODE_LABEL, node_name)
    # A refusal also stores FIRST_NODE_LABEL, because the operator then removes NODE_LABEL.
    labels = (make_host_labels(hosts, host, node_name) if current_name == node_name
              else {FIRST_NODE_LABEL: get_first_node_name(host)})
    if not labels.items() <= host["labels"].items():
        host["labels"] = session.send_request("PATCH", f"hosts/{host['name']}/labels", {"labels": labels})["labels"]
    if current_name != node_name:
        raise CsiError(StatusCode.FAILED_PRECONDITION,
                       f"nodes {node_name} and {current_name} have the same NQN {nqn}; change "
                       f"/etc/nvme/hostnqn, or after a rename remove the label {NODE_LABEL} of host {host['name']}")
    return host


def make_attachment_labels(host: Host, granted_hosts: list[Host],
                           volume_labels: dict[str, str]) -> dict[str, str | None]:
    """Returns the volume labels for an attachment to `host`. None removes a label, as for an ended attachment."""
    used_keys = {make_attached_node_key(other) for other in granted_hosts}
    labels: dict[str, str | None] = {
        key: None for key in volume_labels if key.startswith(ATTACHED_NODE_PREFIX) and key not in used_keys}
    node_name = host["labels"][NODE_LABEL]
    labels[make_attached_node_key(host)] = None if node_name == get_first_node_name(host) else node_name
    return labels


def select_detached_hosts(hosts: list[Host], volume_labels: dict[str, str], node_id: str) -> list[Host]:
    """Returns the hosts that a detachment of `node_id` must fence. An empty `node_id` stands for all nodes.

    An orchestrator sends either the id of the attachment or the node's current id. A repeated request can also follow
    an attachment under a later id of the node, which it must not end.
    """
    if not node_id:
        return [host for host in hosts if is_node_host(host)]
    node_name, _, nqn = node_id.partition("/")
    if not node_name or not nqn:
        return []
    # An NQN that has never had an attachment is the node's newest.
    generation = next((get_generation(host) for host in hosts if host["nqn"] == nqn and is_node_host(host)), None)

    def is_detached(host: Host) -> bool:
        attached_name = volume_labels.get(make_attached_node_key(host), get_first_node_name(host))
        if host["nqn"] == nqn:
            return not attached_name or node_name in (attached_name, host["labels"].get(NODE_LABEL))
        return attached_name == node_name and (generation is None or get_generation(host) <= generation)

    return [host for host in hosts if is_detached(host)]
