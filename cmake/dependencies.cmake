# Defines vdarray_dependencies from the Debian packages in scripts/packages/build.txt.
find_package(PkgConfig REQUIRED)
pkg_check_modules(system_libraries REQUIRED IMPORTED_TARGET liburing libisal liblz4 libcurl openssl cpp-httplib pugixml)
find_package(absl REQUIRED)
find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)
find_package(CLI11 REQUIRED)
find_package(tomlplusplus REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(Threads REQUIRED)

add_library(vdarray_dependencies INTERFACE)
if(NOT VDARRAY_SANITIZERS)
  target_link_libraries(vdarray_dependencies INTERFACE mimalloc)
  target_compile_definitions(vdarray_dependencies INTERFACE VDARRAY_MIMALLOC)
endif()
target_link_libraries(vdarray_dependencies INTERFACE
  PkgConfig::system_libraries Threads::Threads http_parser hwloc IPSec_MB prometheus-cpp-core
  absl::any_invocable absl::btree absl::cleanup absl::flat_hash_map absl::flat_hash_set absl::inlined_vector
  absl::status absl::statusor absl::strings absl::time absl::failure_signal_handler absl::symbolize
  fmt::fmt spdlog::spdlog CLI11::CLI11 tomlplusplus::tomlplusplus nlohmann_json::nlohmann_json)
