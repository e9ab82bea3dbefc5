foreach(name block_map packing write_amplification)
  add_executable(${name}_benchmark store/${name}_benchmark.cpp store/payload_free_storage.cpp)
  target_link_libraries(${name}_benchmark PRIVATE test_support)
endforeach()
