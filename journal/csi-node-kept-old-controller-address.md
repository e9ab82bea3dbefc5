# A CSI node kept a controller's old address

**Found by** an independent model tester. After a controller had moved, attached volumes had one path until their node got a new attachment.

**Cause.** The node took addresses only from the publish context, which the orchestrator stores at the attachment and never renews.

**Fix.** The node service counts its live paths every 30 s. If it lacks one twice in a row, it connects the addresses in the array's `status`. That also
covers a path that was still unconnected when the plugin restarted. It leaves the old path alone, because that can be the last path of a volume.
Asking only at each staging would not help a volume that stays mounted.

**Cost.** While a path is missing, each node sends two `status` requests every 30 s.

**Test.** `test_a_missing_path_is_connected_at_the_current_address_of_its_controller`.
