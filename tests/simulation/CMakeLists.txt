file(GLOB simulator_sources CONFIGURE_DEPENDS *.cpp)
list(FILTER simulator_sources EXCLUDE REGEX "/(main|[a-z_]+_test)\\.cpp$")
add_library(simulator STATIC ${simulator_sources})
target_link_libraries(simulator PUBLIC test_support)
target_precompile_headers(simulator REUSE_FROM test_support)

add_executable(vdarray_simulator main.cpp)
target_link_libraries(vdarray_simulator PRIVATE simulator)

file(GLOB simulation_test_sources CONFIGURE_DEPENDS *_test.cpp)
list(FILTER simulation_test_sources EXCLUDE REGEX "/(advice|mutation)_test\\.cpp$")
add_test_program(simulation_test simulator ${simulation_test_sources})
target_compile_definitions(simulation_test PRIVATE VDARRAY_SIMULATOR_PATH="$<TARGET_FILE:vdarray_simulator>")
add_dependencies(simulation_test vdarray_simulator)
add_parallel_tests(simulation_test simulation)

add_test_program(advice_test simulator advice_test.cpp)
add_parallel_tests(advice_test simulation)

if(VDARRAY_MUTATION_TESTS)
  # Only the sources that contain a rule are compiled again. The linker prefers these objects to the libraries'.
  add_library(mutable_rules OBJECT)
  foreach(source ${library_sources} ${simulator_sources})
    file(STRINGS ${source} rule_lines REGEX "is_rule_enabled")
    if(rule_lines)
      target_sources(mutable_rules PRIVATE ${source})
    endif()
  endforeach()
  target_compile_definitions(mutable_rules PUBLIC VDARRAY_RULE_MUTATIONS)
  target_link_libraries(mutable_rules PUBLIC simulator)
  target_precompile_headers(mutable_rules REUSE_FROM test_support)

  add_executable(mutation_simulator main.cpp)
  target_link_libraries(mutation_simulator PRIVATE mutable_rules)

  add_test_program(mutation_test mutable_rules mutation_test.cpp)
  add_parallel_tests(mutation_test mutation)
endif()
