// The options and subcommands for labels.
#pragma once

#include "cli/api_command.h"

namespace vdarray {

// Adds --label KEY=VALUE, which can be repeated. If it is given, the result sets `labels` of a request body.
std::function<void(Json&)> add_label_option(CLI::App& command);
// Adds --label KEY=VALUE to a list command. The result removes the items that lack one of these labels.
std::function<Result<Json>(Result<Json>)> add_label_filter(CLI::App& command);
// Adds the subcommand `name`, which changes the labels of an object of /v1/KINDs.
void add_label_command(CLI::App& parent, const std::string& name, const std::string& kind);
// Returns "KEY=VALUE,...", or "-" if `labels` is empty.
std::string format_labels(const Json& labels);

}  // namespace vdarray
