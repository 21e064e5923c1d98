find_package(yaml-cpp REQUIRED)
spotps_add_library(cli spotps_dashboard spotps_submit spotps_coordinator spotps_server yaml-cpp)

add_executable(spotps main.cc)
target_link_libraries(spotps PRIVATE spotps_cli)
