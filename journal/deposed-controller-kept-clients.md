# A deposed controller kept its clients

**Found by** an independent model tester of the control plane.

**Symptom.** A controller lost its peer and drive group 0, but still reached one other drive. Its clients hung while their keep-alives
succeeded. Its `status` took its successor's root copies for those of a clone.

**Cause.** It counted as isolated only if no drive at all answered, but it learns of a new view only from its peer or from drive group 0.

**Fix.** A controller without its peer stands by when fewer than 4 drives of drive group 0 answer, since it can
[confirm no reply](deposed-controller-acknowledged-writes.md). Its clients were reset 1.6 s after the cut.

**Cost.** The last running controller also resets its clients when 4 or more drives of drive group 0 are down.

**Tests.** `DepositionTest` in `tests/simulation/takeover_test.cpp`, and `tests/reproductions/takeover/deposed_controller_keeps_clients.py`.
