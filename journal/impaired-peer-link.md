# An impaired peer link made ownership flap

**Found by** an independent model tester of the control plane.

**Symptom.** With a link between the controllers that dropped large packets, 25 views started in 40 s. Each reset the clients of controller 1.

**Cause.** It followed again as soon as the small handshake passed. Only slowness and bucket faults had a backoff.

**Fix.** A peer connection starts with a message of 10 KiB, so no session starts on such a link: 1 view in 40 s. For other faults of the link,
a controller rejoins at once after the first session that ends, and then after 3 s, 6 s and so on, up to 5 minutes. A failure or pause of a
controller resets that delay. With 20% packet loss there were 4 views in 40 s.

**Cost.** After repeated faults, one controller stays in standby for the rest of its delay. It still takes over at once if the leader fails.

**Tests.** `ProgressTest.FailingPeerLinkStartsEverFewerViews`, and `tests/reproductions/takeover/impaired_peer_link_flaps.py`.
