#include "cli/label_options.h"

#include "catalog/catalog.h"
#include "cli/output.h"
#include "common/names.h"

namespace vdarray {
namespace {

CLI::Validator make_label_check(bool allows_removal) {
    const auto check = [allows_removal](const std::string& text) {
        if (text.find('=') != std::string::npos || (allows_removal && text.ends_with('-'))) return std::string();
        return fmt::format("{:?} does not have the form KEY=VALUE{}", text, allows_removal ? " or KEY-" : "");
    };
    return {check, ""};
}

// Each of `texts` has passed make_label_check.
Json parse_labels(const std::vector<std::string>& texts) {
    Json labels = Json::object();
    for (const std::string& text : texts) {
        if (const size_t index = text.find('='); index != std::string::npos) {
            labels[text.substr(0, index)] = text.substr(index + 1);
        } else {
            labels[text.substr(0, text.size() - 1)] = nullptr;
        }
    }
    return labels;
}

std::shared_ptr<std::vector<std::string>> add_label_list(CLI::App& command, const std::string& description) {
    auto texts =
        add_value<std::vector<std::string>>(command, "--label", "KEY=VALUE", description + ". Can be repeated");
    command.get_option("--label")->allow_extra_args(false)->check(make_label_check(/*allows_removal=*/false));
    return texts;
}

}  // namespace

std::function<void(Json&)> add_label_option(CLI::App& command) {
    return [texts = add_label_list(command, "A label for it")](Json& body) {
        if (!texts->empty()) body["labels"] = parse_labels(*texts);
    };
}

std::function<Result<Json>(Result<Json>)> add_label_filter(CLI::App& command) {
    return [texts = add_label_list(command, "Only those with this label")](Result<Json> items) {
        if (!items.ok() || texts->empty()) return items;
        const Json labels = parse_labels(*texts);
        std::erase_if(items->get_ref<Json::array_t&>(), [&](const Json& item) {
            for (const auto& label : labels.items()) {
                if (item.value("labels", Json::object()).value(label.key(), Json()) != label.value()) return true;
            }
            return false;
        });
        return items;
    };
}

void add_label_command(CLI::App& parent, const std::string& name, const std::string& kind) {
    CLI::App& command = *parent.add_subcommand(name, fmt::format("Set or remove labels of a {}", kind));
    const auto object_name = add_value<std::string>(command, "name", "NAME", "Name of the " + kind);
    const auto texts =
        add_value<std::vector<std::string>>(command, "labels", "KEY=VALUE", "Labels to set, or KEY- to remove one");
    command.get_option("labels")->check(make_label_check(/*allows_removal=*/true));
    const auto request = [=](const AdminClient& client) -> Result<Json> {
        const Json body = {{"labels", parse_labels(*texts)}};
        const std::optional<SnapshotName> parts = kind == "snapshot" ? SnapshotName::parse(*object_name) : std::nullopt;
        if (!parts) return call_resource(client, "PATCH", kind, *object_name, "/labels", body);
        RETURN_IF_ERROR(validate_name(parts->snapshot, "snapshot name"));
        return call_resource(client, "PATCH", kind, parts->volume, fmt::format("@{}/labels", parts->snapshot), body);
    };
    set_api_request(command, request,
                    [](const Json& result) { fmt::print("Labels: {}\n", format_labels(result.at("labels"))); });
}

std::string format_labels(const Json& labels) {
    Json texts = Json::array();
    for (const auto& label : labels.items()) texts.push_back(label.key() + '=' + label.value().get<std::string>());
    return format_cell(texts);
}

}  // namespace vdarray
