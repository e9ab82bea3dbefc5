# The 1,025th CSI node could not attach

**Found by** an independent model tester. The plugin adds a host per node, and CSI has no call for a node's removal.

**Fix.** At the limit, the plugin removes a host that it added, that has no grant or secret, and whose node name no other host has had. If that node
still exists, its next attachment adds it again. Removing a host at each last detachment would cost two more catalog changes per pod.

**Test.** `test_a_new_node_replaces_an_idle_host_at_the_host_limit`.
