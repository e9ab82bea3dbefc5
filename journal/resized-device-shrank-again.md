# A resized Linux device shrank again

**Found by** an independent model tester. With a `volume limit` and a backlog, the device had its new size and then the old one for 9 to 12 s, and XFS got `EIO`.

**Cause.** A scan reads the size, waits for that path's outstanding I/O, and then stores the size in the multipath device. The limit made that wait seconds long,
and the idle path reported a resize meanwhile.

**Fix.** 50 ms after a scan has read a limited volume's page, the waiting commands pass the limit and are charged afterwards. Earlier, the host would replace
them before it stops its queue. Only the scans that a notice has requested count, so Identify is no way around a limit.

**What remains.** The race is the kernel's, and the array cannot see when a scan stores its size. A resize within about 0.1 s of a scan for another change,
or while a path's I/O is stalled, can still be undone until that path's next scan, which follows at once.

**Test.** `NvmeAccessTest.OnlyARequestedScanReleasesTheRequestsBehindALimit`.

**Cost.** After each change of a host's volumes, its limited volumes run ahead by up to two queue depths, which they repay.

**An option for the rest, not built.** A path's next scan shows that its previous one has ended, so the other paths could withhold the new size until then.
A resize would then wait for a silent path's keep-alive timeout, and needs a new message between the controllers.
`NvmeAccessTest.ExpectedFailureSecondPathReportsAResizeDuringAScanOfTheFirst` shows the gap.
