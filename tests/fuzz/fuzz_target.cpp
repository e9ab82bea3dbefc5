#include "fuzz/fuzz_target.h"

#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include <filesystem>
#include <fstream>

namespace vdarray {
namespace {

constexpr const char* kChunkSeparator = "\xfe<>\xfd";
constexpr size_t kMaxChunkCount = 64;

void write_seed_inputs(const std::filesystem::path& corpus_directory) {
    size_t index = 0;
    for (const FuzzInput& input : make_seed_inputs()) {
        std::ofstream file(corpus_directory / fmt::format("seed-{}", index++), std::ios::binary);
        for (const Bytes& chunk : input) file << std::string(chunk.begin(), chunk.end()) << kChunkSeparator;
    }
}

}  // namespace

extern "C" int LLVMFuzzerInitialize(const int* argument_count, char*** arguments) {
    spdlog::set_level(spdlog::level::off);
    const char* last_argument = (*arguments)[*argument_count - 1];
    if (std::filesystem::is_directory(last_argument)) write_seed_inputs(last_argument);
    return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
    FuzzInput chunks;
    for (const absl::string_view text :
         absl::StrSplit(absl::string_view(data, size), kChunkSeparator, absl::SkipEmpty())) {
        if (chunks.size() < kMaxChunkCount) chunks.emplace_back(text.begin(), text.end());
    }
    run_fuzz_input(chunks);
    return 0;
}

}  // namespace vdarray
