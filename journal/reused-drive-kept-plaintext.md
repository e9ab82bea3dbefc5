# A reused drive brought plaintext into an encrypted array

- **Found by** an independent model tester.
- **Symptom.** A drive was replaced and became a spare. After the array was encrypted, it took a slot with its old log contents.
- **Cause.** Formatting writes only the superblock, and the conversion erases only drives with a slot.
- **Fix.** A replaced drive overwrites its ring with fillers before it takes a slot. The ring's durable position records the progress, so
  there is no new format, and spares from 0.6 are erased too. The writes also keep a failing device from becoming available.
- **Test.** `SpareTest.ReplacedDriveOverwritesItsLogBeforeItIsAvailable`.
- **Cost.** At 64 MB/s, a log of 165 GiB delays that spare by 46 minutes (computed). A blank device is not overwritten.
