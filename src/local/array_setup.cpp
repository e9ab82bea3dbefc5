#include "local/array_setup.h"

#include "bucket/bucket_check.h"
#include "common/config_file.h"
#include "common/files.h"
#include "io/reactor.h"
#include "io/system_random.h"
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
    return reactor.run_until_complete(
        start_operation({reactor, reactor.get_network(), **object_store, random, metrics}));
}

Task<Result<ArrayId>> check_bucket_and_create_array(Runtime runtime, const Config& config) {
    CO_RETURN_IF_ERROR(co_await check_bucket_for_new_array(runtime));
    co_return co_await create_array(runtime, config);
}

}  // namespace

Result<Config> load_node_config(const std::filesystem::path& path) {
    Result<Config> config = load_config_file(path);
    RETURN_IF_ERROR(config.status());
    std::filesystem::current_path(std::filesystem::absolute(path).parent_path());
    const Result<std::string> secret = read_secret_file(config->array.secret_file);
    RETURN_IF_ERROR(secret.status());
    config->array.secret = *secret;
    return config;
}

Result<ArrayId> run_create_array(const Config& config) {
    return run_with_runtime<ArrayId>(config,
                                     [&](Runtime runtime) { return check_bucket_and_create_array(runtime, config); });
}

Result<RestoredArray> run_restore_array(const Config& config, const RestoreOptions& options) {
    return run_with_runtime<RestoredArray>(config,
                                           [&](Runtime runtime) { return restore_array(runtime, config, options); });
}

}  // namespace vdarray
