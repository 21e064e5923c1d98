# The worker programs of pull_push, deep_traffic, large_table and fleet/huge_table.py.
add_executable(deep_share_worker deep_share_worker.cc pull_push_loop.cc)
target_link_libraries(deep_share_worker PRIVATE spotps_models)

add_executable(huge_table_worker huge_table_worker.cc)
target_link_libraries(huge_table_worker PRIVATE spotps_models)

add_executable(large_table_client large_table_client.cc pull_push_loop.cc)
target_link_libraries(large_table_client PRIVATE spotps_models)

add_executable(pull_push_worker pull_push_worker.cc pull_push_loop.cc)
target_link_libraries(pull_push_worker PRIVATE spotps_models)
