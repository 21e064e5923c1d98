add_executable(simulate_delay simulate_delay.cc)
target_link_libraries(simulate_delay PRIVATE spotps_cli)
target_include_directories(simulate_delay PRIVATE ${PROJECT_SOURCE_DIR}/tests)

add_executable(dump_examples deep/dump_examples.cc)
target_link_libraries(dump_examples PRIVATE spotps_data)
