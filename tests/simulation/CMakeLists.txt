file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX "(/main|_test)\\.cc$")
add_library(spotps_simulation STATIC ${sources})
target_include_directories(spotps_simulation PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(spotps_simulation PUBLIC spotps_client spotps_coordinator spotps_server)

add_executable(simulate main.cc)
target_link_libraries(simulate PRIVATE spotps_simulation)
add_test(NAME simulation_seeds COMMAND simulate --count 1000)
add_test(NAME simulation_seeds_with_input COMMAND simulate --seed 1001 --count 500)
add_test(NAME simulation_seeds_with_identity_faults COMMAND simulate --seed 2001 --count 500)
add_test(NAME simulation_seeds_with_zones COMMAND simulate --seed 4001 --count 500)
add_test(NAME simulation_seeds_with_snapshots COMMAND simulate --snapshots --seed 851 --count 300)
add_test(NAME simulation_seeds_with_combined_faults COMMAND simulate --combined --count 100)
add_test(NAME simulation_seeds_of_etcd_membership COMMAND simulate --membership --count 300)

add_executable(failure_cases_test assignments_test.cc checkpoint_crash_test.cc failure_cases_test.cc
               store_rollback_test.cc)
target_link_libraries(failure_cases_test PRIVATE spotps_simulation GTest::gmock GTest::gtest_main)
spotps_add_test(failure_cases_test 8)

add_executable(coordinator_faults_test coordinator_faults_test.cc coordinator_protocol_test.cc
               commit_group_test.cc log_size_test.cc restart_test.cc zones_test.cc)
target_link_libraries(coordinator_faults_test PRIVATE spotps_simulation GTest::gmock GTest::gtest_main)
spotps_add_test(coordinator_faults_test 4)

add_executable(degraded_machine_test degraded_machine_test.cc saturated_fleet_test.cc
                                     slow_zone_test.cc)
target_link_libraries(degraded_machine_test PRIVATE spotps_simulation GTest::gmock GTest::gtest_main)
spotps_add_test(degraded_machine_test 25)

add_executable(file_conversion_test file_conversion_test.cc)
target_link_libraries(file_conversion_test PRIVATE spotps_simulation spotps_migration GTest::gmock
                      GTest::gtest_main)
spotps_add_test(file_conversion_test)
