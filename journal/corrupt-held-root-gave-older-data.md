# A corrupt held root made a restore use older data without notice

- **Found by** a model that read the restore code. If a backup's root copies were older than its last hold, and that hold's root or catalog was
  corrupt, a restore without `--hold` exited with 0 and returned the older data.
- **Cause.** `select_later_root` and `find_holds` treated a corrupt object like an absent one, although its key shows that it is later.
- **Fix.** The inspection compares each root that it uses with those keys. If one is later, `verify --bucket-only` fails, and `restore` needs `--accept-data-loss`.
- **Cost.** A discarded clone's hold with a corrupt catalog has the same effect, because only that catalog tells it from the array's own holds.
- **Test.** `test_a_restore_refuses_older_root_copies_if_a_later_held_root_is_corrupt`.
