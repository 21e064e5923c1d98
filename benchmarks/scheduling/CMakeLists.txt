add_executable(scheduling_ablations ablations.cc
               ${PROJECT_SOURCE_DIR}/tests/unit/scheduler/fleet_simulation.cc)
target_include_directories(scheduling_ablations PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(scheduling_ablations PRIVATE spotps_client spotps_coordinator)

add_executable(commit_load commit_load.cc)
target_link_libraries(commit_load PRIVATE spotps_client)

add_executable(stub_workers stub_workers.cc)
target_link_libraries(stub_workers PRIVATE spotps_client)
