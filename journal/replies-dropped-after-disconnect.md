# Queued replies were dropped after `NBD_CMD_DISC` and a half close

- **Found by** an independent model tester of the fixes to NBD.
- **Symptom.** With libnbd's `nbd_shutdown`, 14 of 16 reads failed if their replies were queued but unread. Writes were applied, but lost
  their acknowledgments.
- **Cause.** A half close was allowed only while requests were in progress. After `close_after_send`, the end of the input discarded the output.
- **Fix.** A client connection that sends its last output allows a half close.
- **Cost.** A client that half-closes and then reads nothing holds its replies for up to 10 s.
- **Test.** `tests/reproductions/clients/disconnect_drops_queued_replies.py`.
