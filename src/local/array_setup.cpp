#include "local/array_setup.h"

#include "bucket/bucket_check.h"
#include "bucket/request_policy.h"
#include "common/config_file.h"
#include "common/files.h"
#include "controller/control_plane/array_format.h"
#include "drive/drive_announcer.h"
#include "encryption/key_file.h"
#include "io/reactor.h"
#include "io/system_random.h"
#include "replica/deferred_object_store.h"
#include "rpc/node_directory.h"
#include "s3/s3_client.h"

namespace vdarray {
namespace {

template <typename T>
Result<T> run_with_runtime(const Config& config, absl::FunctionRef<Task<Result<T>>(Runtime)> start_operation) {
    RETURN_IF_ERROR(check_bucket_access(config.object_store));
    Metrics metrics;
    SystemRandom random;
    const Result<std::unique_ptr<Reactor>> created = Reactor::create();
    RETURN_IF_ERROR(created.status());
    Reactor& reactor = **created;
    const Result<std::unique_ptr<ObjectStore>> object_store = make_s3_client(reactor, config.object_store, metrics);
    RETURN_IF_ERROR(object_store.status());
    Result<std::unique_ptr<ObjectStore>> source = nullptr;
    if (const auto settings = config.get_source_object_store()) source = make_s3_client(reactor, *settings, metrics);
    RETURN_IF_ERROR(source.status());
    Runtime runtime{reactor, reactor.get_network(), **object_store, random, metrics};
    RequestPolicy policy(runtime, get_command_request_options());
    std::optional<RequestPolicy> source_policy;
    if (*source)
        runtime.source_object_store =
            &source_policy.emplace(runtime.replace_object_store(**source), get_command_request_options());
    const std::unique_ptr<ObjectStore> replica =
        make_deferred_object_store([&] { return make_s3_client(reactor, config.replica, metrics); });
    RequestPolicy replica_policy(runtime.replace_object_store(*replica), get_command_request_options());
    if (config.replica.is_enabled()) runtime.replica_object_store = &replica_policy;
    return reactor.run_until_complete(start_operation(runtime.replace_object_store(policy)));
}

Result<Config> load_config_and_enter_directory(const std::filesystem::path& path,
                                               NodeTables node_tables = NodeTables::kRequired) {
    Result<Config> config = load_config_file(path, node_tables);
    if (config.ok()) std::filesystem::current_path(std::filesystem::absolute(path).parent_path());
    return config;
}

Task<Result<std::vector<RestorePoint>>> inspect_arrays(Runtime runtime, const Config& config, ArraySelection selection,
                                                       bool reads_data) {
    const Result<std::vector<ArraySummary>> arrays = co_await select_arrays(runtime, selection);
    CO_RETURN_IF_ERROR(arrays.status());
    const InspectionOptions options{
        .ignores_unneeded_sources = true, .finds_degraded_volumes = true, .reads_data = reads_data};
    std::vector<RestorePoint> points;
    for (const ArraySummary& array : *arrays) {
        // With the production bucket in [object_store], an empty backup must not pass.
        const auto is_source_copy = [&](const ArraySummary& other) {
            return other.array_id == array.array_id && other.object_store == runtime.source_object_store;
        };
        if (!selection.hold_name.empty() && selection.bucket.empty() && runtime.source_object_store != nullptr &&
            std::ranges::none_of(*arrays, is_source_copy)) {
            co_return make_error(StatusCode::kNotFound,
                                 "the bucket of [restore_source] lacks hold {} of array {:016x}; to verify only the "
                                 "bucket of [object_store], add --bucket object_store",
                                 selection.hold_name, array.array_id);
        }
        Result<RestorePoint> point = co_await inspect_restore_point(runtime, config, array, options);
        CO_RETURN_IF_ERROR(point.status());
        points.push_back(*std::move(point));
    }
    co_return points;
}

Task<Result<ArrayId>> check_bucket_and_create_array(Runtime runtime, const Config& config) {
    CO_RETURN_IF_ERROR(co_await check_bucket_for_new_array(runtime));
    co_return co_await create_array(runtime, config);
}

Task<Result<RestoredArray>> check_bucket_and_restore_array(Runtime runtime, const Config& config,
                                                           RestoreOptions options) {
    CO_RETURN_IF_ERROR(co_await check_bucket_for_new_array(runtime));
    co_return co_await restore_array(runtime, config, std::move(options));
}

Task<Result<bool>> await_completion(Task<> task) {
    co_await std::move(task);
    co_return true;
}

Task<Result<Unit>> convert_to_result(Task<Status> task) {
    CO_RETURN_IF_ERROR(co_await std::move(task));
    co_return Unit{};
}

Result<Config> load_encryption_keys(Result<Config> config) {
    if (!config.ok() || !config->encryption.is_enabled()) return config;
    const Result<KeyList> keys = read_configured_keys(config->encryption);
    RETURN_IF_ERROR(keys.status());
    config->encryption.keys = *keys;
    return config;
}

}  // namespace

Result<Config> load_node_config(const std::filesystem::path& path) {
    Result<Config> config = load_config_and_enter_directory(path);
    RETURN_IF_ERROR(config.status());
    const Result<std::string> secret = read_secret_file(config->array.secret_file);
    RETURN_IF_ERROR(secret.status());
    config->array.secret = *secret;
    return config;
}

Result<Config> load_controller_config(const std::filesystem::path& path) {
    return load_encryption_keys(load_node_config(path));
}

Result<Config> load_bucket_config(const std::filesystem::path& path) {
    return load_encryption_keys(load_config_and_enter_directory(path, NodeTables::kOptional));
}

Status run_bucket_task(const Config& config, const std::function<Task<Status>(Runtime)>& start_task) {
    return run_with_runtime<Unit>(config, [&](Runtime runtime) { return convert_to_result(start_task(runtime)); })
        .status();
}

void run_announce_refusal(const Config& config, size_t drive, const Status& cause) {
    const auto directory = std::make_shared<NodeDirectory>(append_spares(config), ProcessRole::kDrive, drive, 0);
    const auto announce = [&](Runtime runtime) {
        runtime.directory = directory.get();
        return await_completion(announce_refusal(runtime, cause));
    };
    run_with_runtime<bool>(config, announce).IgnoreError();
}

Result<ArrayId> run_create_array(const Config& config) {
    return run_with_runtime<ArrayId>(config,
                                     [&](Runtime runtime) { return check_bucket_and_create_array(runtime, config); });
}

Result<RestoredArray> run_restore_array(const Config& config, const RestoreOptions& options) {
    return run_with_runtime<RestoredArray>(
        config, [&](Runtime runtime) { return check_bucket_and_restore_array(runtime, config, options); });
}

Result<std::vector<RestorePoint>> run_inspect_bucket(const std::filesystem::path& config_path,
                                                     const ArraySelection& selection, bool reads_data) {
    const Result<Config> config = load_encryption_keys(load_config_and_enter_directory(config_path));
    RETURN_IF_ERROR(config.status());
    return run_with_runtime<std::vector<RestorePoint>>(
        *config, [&](Runtime runtime) { return inspect_arrays(runtime, *config, selection, reads_data); });
}

}  // namespace vdarray
