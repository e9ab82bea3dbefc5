file(GLOB simulator_sources CONFIGURE_DEPENDS *.cpp)
list(FILTER simulator_sources EXCLUDE REGEX "/(main|[a-z_]+_test)\\.cpp$")
add_library(simulator STATIC ${simulator_sources})
target_link_libraries(simulator PUBLIC test_support)

add_executable(vdarray_simulator main.cpp)
target_link_libraries(vdarray_simulator PRIVATE simulator)

add_executable(simulation_test simulation_test.cpp admin_interruption_test.cpp array_format_test.cpp balance_test.cpp
               directed_test.cpp full_storage_test.cpp regression_test.cpp slow_drive_test.cpp)
target_link_libraries(simulation_test PRIVATE simulator GTest::gmock_main)
target_compile_definitions(simulation_test PRIVATE VDARRAY_SIMULATOR_PATH="$<TARGET_FILE:vdarray_simulator>")
add_dependencies(simulation_test vdarray_simulator)
add_test(NAME simulation COMMAND simulation_test)

if(VDARRAY_RULE_MUTATIONS)
  add_executable(mutation_tests mutation_test.cpp)
  target_link_libraries(mutation_tests PRIVATE simulator GTest::gmock_main)
  add_test(NAME mutations COMMAND mutation_tests)
  set_tests_properties(mutations PROPERTIES LABELS mutation)
endif()
