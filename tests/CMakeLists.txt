find_package(GTest REQUIRED)

# tests/support holds the deterministic environment and fakes that several test programs share.
file(GLOB_RECURSE support_sources CONFIGURE_DEPENDS support/*.cpp)
add_library(test_support STATIC ${support_sources})
target_include_directories(test_support PUBLIC .)
target_link_libraries(test_support PUBLIC vdarray_library GTest::gmock rapidcheck)

# Each directory under tests/unit is one test program.
add_custom_target(unit_tests)
file(GLOB unit_directories CONFIGURE_DEPENDS LIST_DIRECTORIES true unit/*)
foreach(directory ${unit_directories})
  get_filename_component(name ${directory} NAME)
  file(GLOB sources CONFIGURE_DEPENDS ${directory}/*.cpp)
  add_executable(${name}_test ${sources})
  target_link_libraries(${name}_test PRIVATE test_support GTest::gmock_main)
  add_test(NAME ${name} COMMAND ${name}_test)
  set_tests_properties(${name} PROPERTIES LABELS unit)
  add_dependencies(unit_tests ${name}_test)
endforeach()

if(VDARRAY_SANITIZERS MATCHES "fuzzer")
  add_subdirectory(fuzz)
endif()

add_subdirectory(simulation)

add_test(NAME model COMMAND ${PROJECT_SOURCE_DIR}/model/check.py)
