// Output for people.
#pragma once

#include <string>
#include <vector>

#include "admin/json.h"

namespace vdarray {

using Table = std::vector<std::vector<std::string>>;

// Aligns the columns.
void print_table(const Table& rows);
// A string without quotes, the items of an array separated by commas, and "-" for an empty or null value.
std::string format_cell(const Json& value);
std::string format_size_cell(const Json& bytes);
// `drive` is an entry of the status. Includes the time left of a refill.
std::string format_drive_activity(const Json& drive);
void print_problems(const Json& problems);
void print_holds(const Json& holds);
void print_snapshots(const Json& snapshots);

}  // namespace vdarray
