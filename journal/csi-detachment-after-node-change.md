# A CSI detachment fenced nothing after a rename or a new NQN

- **Found by** an independent model tester.
- **Symptom.** ControllerUnpublishVolume succeeded, and the node kept its grant.
- **Cause.** It matched a host only if both the NQN and the current node name equalled the request's. Orchestrators send the id of the
  attachment, or the node's current one.
- **Fix.** Each attachment's node name is recorded: the host has its first name, and the volume has a label only for another one. Hosts of
  one node name have generations. A detachment fences the attachments under its name whose host is not newer than its own, so a repetition
  spares a successor.
- **Test.** `tests/cluster/test_csi_controller.py`, `test_a_detachment_fences_*`.
- **Rejected by reasoning.** Fencing every host with the name or the NQN ends the attachment of a successor, or of the original of a cloned
  machine. A volume label for every attachment would limit a shared volume to under 32 nodes.
