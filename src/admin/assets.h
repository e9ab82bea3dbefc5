// The files of assets/, which cmake/assets.cmake compiles into the program.
#pragma once

#include <span>

namespace vdarray {

struct Asset {
    const char* path;
    const char* content_type;
    const char* content;
};

std::span<const Asset> get_assets();

}  // namespace vdarray
