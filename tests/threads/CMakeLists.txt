# A program of its own, so that `make test-threads` compiles only the server.
add_executable(threaded_server_test threaded_server_test.cc)
target_include_directories(threaded_server_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(threaded_server_test PRIVATE spotps_server GTest::gtest_main)
add_test(NAME threaded_server_test COMMAND threaded_server_test)
