add_library(fleet_simulation STATIC ${PROJECT_SOURCE_DIR}/tests/unit/scheduler/fleet_simulation.cc
            ${PROJECT_SOURCE_DIR}/tests/unit/scheduler/fleet_reads.cc)
target_include_directories(fleet_simulation PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(fleet_simulation PUBLIC spotps_client spotps_coordinator)

add_executable(scheduling_ablations ablations.cc)
target_link_libraries(scheduling_ablations PRIVATE fleet_simulation)

add_executable(split_ablations split_ablations.cc)
target_link_libraries(split_ablations PRIVATE fleet_simulation)

add_executable(commit_load commit_load.cc)
target_link_libraries(commit_load PRIVATE spotps_client)

add_executable(stub_workers stub_workers.cc)
target_link_libraries(stub_workers PRIVATE spotps_client)
