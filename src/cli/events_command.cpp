#include <fmt/format.h>
#include <ranges>
#include <set>

#include "admin/events/event_text.h"
#include "cli/api_command.h"
#include "cli/output.h"
#include "common/names.h"

namespace vdarray {
namespace {

constexpr size_t kDefaultEventCount = 100;
constexpr size_t kPageEventCount = 5000;

struct EventOptions {
    std::optional<uint64_t> period_ns;
    std::optional<size_t> limit;
    bool should_list_all = false;
    std::vector<std::string> kinds;
    std::optional<std::string> user;
    bool is_json = false;
};

struct FetchedEvents {
    Json events = Json::array();  // Oldest first.
    std::vector<std::string> errors;
};

Result<FetchedEvents> fetch_events(const AdminClient& client, const EventOptions& options) {
    const size_t limit =
        options.limit.value_or(options.should_list_all || options.period_ns ? SIZE_MAX : kDefaultEventCount);
    std::string path =
        fmt::format("/v1/events?count={}&kind={}", std::min(limit, kPageEventCount), fmt::join(options.kinds, ","));
    if (options.period_ns) path += fmt::format("&seconds={}", divide_rounding_up(*options.period_ns, std::nano::den));
    if (options.user) {
        RETURN_IF_ERROR(validate_name(*options.user, "token name"));
        path += "&user=" + *options.user;
    }
    FetchedEvents result;
    std::multimap<std::string, Json, std::greater<>> events_by_time;
    std::set<std::string> ids;
    for (std::string page_parameter; events_by_time.size() < limit;) {
        const Result<Json> page = client.call("GET", path + page_parameter);
        RETURN_IF_ERROR(page.status());
        for (const Json& event : page->at("events")) {
            if (ids.insert(event.at("id").get<std::string>()).second) events_by_time.emplace(event.at("time"), event);
        }
        result.errors.insert(result.errors.end(), page->at("errors").begin(), page->at("errors").end());
        if (page->at("next_page").is_null()) break;
        page_parameter = "&page=" + format_cell(page->at("next_page"));
    }
    while (events_by_time.size() > limit) events_by_time.erase(std::prev(events_by_time.end()));
    for (auto& [time, event] : std::views::reverse(events_by_time)) result.events.push_back(std::move(event));
    return result;
}

void print_events(const Json& events) {
    Table table = {{"TIME", "KIND", "USER", "FROM", "EVENT"}};
    for (const Json& event : events) {
        std::string text = event.at("description");
        if (!event.at("result").is_null()) text += " -> " + format_cell(event.at("result"));
        if (event.at("count") != 1) {
            text +=
                fmt::format(" ({} times until {})", format_cell(event.at("count")), format_cell(event.at("last_time")));
        }
        if (event.at("is_stored") == false) text += " (not yet stored)";
        table.push_back({event.at("time"), event.at("kind"), format_cell(event.at("user")),
                         format_cell(event.at("address")), text});
    }
    print_table(table);
}

Status show_events(const AdminClient& client, const EventOptions& options) {
    const Result<FetchedEvents> result = fetch_events(client, options);
    RETURN_IF_ERROR(result.status());
    if (options.is_json) {
        fmt::print("{}\n", format_json(result->events));
    } else {
        print_events(result->events);
    }
    if (result->errors.empty()) return {};
    return make_error(StatusCode::kDataLoss, "the list is incomplete; {}", fmt::join(result->errors, "; "));
}

}  // namespace

void add_events_command(CLI::App& app) {
    CLI::App& command = *app.add_subcommand("events", "Show the event and audit log, oldest first");
    const auto options = std::make_shared<EventOptions>();
    command.add_option("--since", options->period_ns, "Every event of this period, such as 30m or 24h")
        ->type_name("DURATION")
        ->transform(make_duration_parser());
    command
        .add_option("--limit", options->limit,
                    fmt::format("Only the newest events [{} without --since]", kDefaultEventCount))
        ->type_name("COUNT")
        ->check(CLI::Range(1, INT_MAX).description(""));
    command.add_flag("--all", options->should_list_all, "Every event since the array was created")
        ->excludes("--since", "--limit");
    command.add_option("--kind", options->kinds, "Only these kinds")
        ->delimiter(',')
        ->check(CLI::IsMember(std::vector<std::string>(kEventKindNames.begin(), kEventKindNames.end())));
    command.add_option("--user", options->user, "Only the requests with this token")->type_name("NAME");
    command.add_flag("--json", options->is_json, "Print the result as JSON");
    set_api_action(command,
                   [options](const AdminClient& client, const ArrayTarget&) { return show_events(client, *options); });
}

}  // namespace vdarray
