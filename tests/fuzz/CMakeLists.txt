# libFuzzer targets. tools/fuzz-input and tools/fuzz-wire build them with Clang.
foreach(fuzzer input_fuzzer parquet_fuzzer)
  add_executable(${fuzzer} EXCLUDE_FROM_ALL ${fuzzer}.cc ../unit/data/file_properties.cc
                                            ../unit/data/parser_properties.cc)
  target_include_directories(${fuzzer} PRIVATE ..)
  target_link_libraries(${fuzzer} PRIVATE spotps_data)
  target_link_options(${fuzzer} PRIVATE -fsanitize=fuzzer)
endforeach()

add_executable(wire_fuzzer EXCLUDE_FROM_ALL wire_fuzzer.cc ../unit/server/server_fixture.cc)
target_include_directories(wire_fuzzer PRIVATE ..)
target_link_libraries(wire_fuzzer PRIVATE spotps_server GTest::gtest)
target_link_options(wire_fuzzer PRIVATE -fsanitize=fuzzer)

add_executable(snapshot_fuzzer EXCLUDE_FROM_ALL snapshot_fuzzer.cc
                               ../unit/submit/snapshot_properties.cc)
target_include_directories(snapshot_fuzzer PRIVATE ..)
target_link_libraries(snapshot_fuzzer PRIVATE spotps_submit spotps_coordinator)
target_link_options(snapshot_fuzzer PRIVATE -fsanitize=fuzzer)

add_executable(schema_fuzzer EXCLUDE_FROM_ALL schema_fuzzer.cc ../../src/cli/schema_file.cc
                             ../../src/cli/yaml_document.cc)
target_link_libraries(schema_fuzzer PRIVATE spotps_data yaml-cpp)
target_link_options(schema_fuzzer PRIVATE -fsanitize=fuzzer)
