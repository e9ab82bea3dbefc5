// A restore takes its data from a restore point, and its hosts, tokens and key from the catalog that was last in force.
// That can be of the source, or of an array that an earlier restore has put in its place.
#pragma once

#include "restore/array_summary.h"

namespace vdarray {

struct CurrentCatalog {
    Catalog catalog;
    std::map<ArrayId, uint64_t> superseded_versions;  // See RestoreRecord.
    EventLog source_event_log;  // The newest of the source itself, whose prefix the new array reads.
};

// `restored` is the catalog of the restore point of `source`. Fails without `array_id` if several arrays can have been
// the last one, and differ in their hosts, tokens or key.
Result<CurrentCatalog> select_current_catalog(const ArraySummary& source, const Catalog& restored,
                                              std::optional<ArrayId> array_id);

}  // namespace vdarray
