# Parsing these headers takes most of the time of a typical source file. The lint preset does not precompile them, so a
# missing #include still fails there.
set(precompiled_headers
  <algorithm> <array> <atomic> <chrono> <coroutine> <deque> <filesystem> <functional> <future> <map> <memory> <mutex>
  <numeric> <optional> <random> <ranges> <set> <span> <string> <thread> <variant> <vector>
  <absl/container/btree_map.h> <absl/container/btree_set.h> <absl/container/flat_hash_map.h>
  <absl/container/flat_hash_set.h> <absl/container/inlined_vector.h> <absl/functional/any_invocable.h>
  <absl/status/statusor.h> <fmt/format.h> <spdlog/spdlog.h> <nlohmann/json.hpp>)
