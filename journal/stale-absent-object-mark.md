# A restored array needed its source for ever

**Found by** CI. `test_an_expanded_array_restarts_and_restores` failed once, with one strip counted as absent from the
bucket and no drive active.

**Cause.** Only a repair cleared a drive's mark for an absent object, but a strip could leave the repair queue with its
mark set: when a listing from before the upload arrived while the repair wrote the local copy, or when an upload
succeeded without a reply. Later listings found the object, and queued nothing. Both paths come from reading the code;
the failed run itself was not repeated.

**Fix.** A strip stays queued while it has the mark.

**Cost.** One more download in those cases.

**Test.** `Refill.AnUploadWhoseReplyIsLostLeavesNoAbsentObject`,
`Refill.AListingThatPredatesAnUploadLeavesNoAbsentObject`.
