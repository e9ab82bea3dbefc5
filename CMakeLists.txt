cmake_minimum_required(VERSION 3.25)
project(vdarray VERSION 0.1.0 LANGUAGES CXX)

if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU" AND CMAKE_CXX_COMPILER_VERSION VERSION_LESS 13)
  message(FATAL_ERROR "g++ ${CMAKE_CXX_COMPILER_VERSION} miscompiles coroutines. Use clang++-19: cmake --preset release")
endif()

option(VDARRAY_RULE_MUTATIONS "Let tests disable safety rules. Never enable this in a deployed build." OFF)
set(VDARRAY_SANITIZERS "" CACHE STRING "Value of -fsanitize=")

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers -fno-omit-frame-pointer)
add_compile_definitions(VDARRAY_VERSION="${PROJECT_VERSION}" $<$<BOOL:${VDARRAY_RULE_MUTATIONS}>:VDARRAY_RULE_MUTATIONS>)
add_link_options(-fuse-ld=lld-19)
if(VDARRAY_SANITIZERS)
  add_compile_options(-fsanitize=${VDARRAY_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${VDARRAY_SANITIZERS})
endif()
if(VDARRAY_SANITIZERS MATCHES "fuzzer")
  add_compile_definitions(FUZZING_BUILD_MODE_UNSAFE_FOR_PRODUCTION)
endif()

include(cmake/dependencies.cmake)
include(cmake/assets.cmake)

file(GLOB_RECURSE library_sources CONFIGURE_DEPENDS src/*.cpp)
list(FILTER library_sources EXCLUDE REGEX "/src/cli/main\\.cpp$")
add_library(vdarray_library STATIC ${library_sources} ${assets_source})
target_include_directories(vdarray_library PUBLIC src)
target_link_libraries(vdarray_library PUBLIC vdarray_dependencies)

add_executable(vdarray src/cli/main.cpp)
target_link_libraries(vdarray PRIVATE vdarray_library)

include(cmake/packaging.cmake)

include(CTest)
if(BUILD_TESTING)
  add_subdirectory(tests)
endif()
