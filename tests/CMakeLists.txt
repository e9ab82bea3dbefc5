find_package(GTest REQUIRED)
include(GoogleTest)

function(add_test_program name library)
  add_executable(${name} ${ARGN})
  target_link_libraries(${name} PRIVATE ${library} GTest::gmock_main)
  target_precompile_headers(${name} REUSE_FROM test_support)
endfunction()

# Makes each test of a program one CTest entry, so that they run in parallel.
function(add_parallel_tests program label)
  gtest_discover_tests(${program} TEST_PREFIX ${program}. NO_PRETTY_VALUES DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 120
                       PROPERTIES LABELS ${label})
endfunction()

# tests/support holds the deterministic environment and fakes that several test programs share.
file(GLOB_RECURSE support_sources CONFIGURE_DEPENDS support/*.cpp)
add_library(test_support STATIC ${support_sources})
target_include_directories(test_support PUBLIC .)
target_link_libraries(test_support PUBLIC vdarray_library GTest::gmock rapidcheck)
target_precompile_headers(test_support PRIVATE ${precompiled_headers} <gmock/gmock.h>)

# Each directory under tests/unit is one test program.
add_custom_target(unit_tests)
file(GLOB unit_directories CONFIGURE_DEPENDS LIST_DIRECTORIES true unit/*)
foreach(directory ${unit_directories})
  get_filename_component(name ${directory} NAME)
  file(GLOB sources CONFIGURE_DEPENDS ${directory}/*.cpp)
  add_test_program(${name}_test test_support ${sources})
  if(name MATCHES "^(io|local|s3|slots)$")
    # These use real threads, clocks and disks. Each runs its tests in series, with spare CPUs, and starts early.
    add_test(NAME ${name}_test COMMAND ${name}_test)
    set_tests_properties(${name}_test PROPERTIES LABELS unit PROCESSORS 2 COST 1000)
  else()
    add_parallel_tests(${name}_test unit)
  endif()
  add_dependencies(unit_tests ${name}_test)
endforeach()

if(VDARRAY_SANITIZERS MATCHES "fuzzer")
  add_subdirectory(fuzz)
endif()

add_subdirectory(simulation)
add_subdirectory(next_release)

add_test(NAME model COMMAND ${PROJECT_SOURCE_DIR}/model/check.py)
set_tests_properties(model PROPERTIES PROCESSORS 8 COST 1000)
