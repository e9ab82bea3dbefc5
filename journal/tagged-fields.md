# Tagged fields in format 4

**Problem.** Formats 1 to 3 were positional, so any new field needed a new version and a stop of all nodes. To avoid that, values were hidden in
other fields: a hold id under an empty NBD client id, a revocation in a volume id's top bit, and a loss time in the catalog's change time.

A catalog that fills its 2 MiB in format 3 must still fit after the upgrade, so an entry must not grow. The sizes below are computed for a
volume without limits, and exclude its name. Only the chosen option was built.

| Option | Bytes per volume | Verdict |
|---|---|---|
| Format 3 | 43 | |
| A size before each struct, with fields only appended | 44 or more | A full catalog overflows, and a field can never be deleted. |
| An explicit tag and a size per field, omitting zeros | About 21 | An absent field is ambiguous: zero, or unknown to the writer. Concurrent changes can choose the same tag. |
| **A field count, and a size per field; the tag is the index** | About 19 | Chosen. A zero costs one byte, and a field beyond the count keeps its default. |

The same field list still decodes formats 1 to 3 positionally, so no struct has two definitions. A schema library would have needed both.

**Costs.** An integer's encoded size now depends on its value, so setting a flag can grow the catalog, and its budget needs a reserve for deletions.
A decoder drops the fields that it does not know, so an older release must not rewrite a struct whose new fields are in use.

**Wrong guess.** A change of encoding was expected to change no behaviour. But it made `Pool.SpreadsDataToANewDriveGroupUnderLoad` fail, which
exposed that collection passes left the drive groups uneven for nearly every seed.
