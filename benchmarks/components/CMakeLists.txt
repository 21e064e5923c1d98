# Each program times one component by itself.
add_executable(client_encoding client_encoding.cc)
target_link_libraries(client_encoding PRIVATE spotps_client)

add_executable(dcn_speed dcn_speed.cc)
target_link_libraries(dcn_speed PRIVATE spotps_submit)

add_executable(etcd_latency etcd_latency.cc)
target_link_libraries(etcd_latency PRIVATE spotps_etcd)

add_executable(input_speed input_speed.cc)
target_link_libraries(input_speed PRIVATE spotps_cli)

add_executable(predictor_speed predictor_speed.cc)
target_link_libraries(predictor_speed PRIVATE spotps_models)

add_executable(server_stages server_stages.cc)
target_link_libraries(server_stages PRIVATE spotps_server)

add_executable(window_step window_step.cc)
target_link_libraries(window_step PRIVATE spotps_table)

add_executable(worker_stages worker_stages.cc)
target_link_libraries(worker_stages PRIVATE spotps_submit)
target_include_directories(worker_stages PRIVATE ${PROJECT_SOURCE_DIR}/tests)
