# Identify could complete after a controller reset

- **Found by** a review of release 0.6 by a model.
- **Symptom.** A reset during Identify Namespace got that command's completion in the new association.
- **Cause.** The command waits for the volume's allocated size, and did not check the association afterwards.
- **Fix.** It does, as after its wait for the catalog.
- **Cost.** None.
- **Tests.** `NvmeAdminTest.ControllerResetDiscardsAnIdentifyThatWaitsForTheAllocatedSize`.
