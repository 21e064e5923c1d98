spotps_add_library(cli spotps_dashboard spotps_submit spotps_coordinator spotps_server)

add_executable(spotps main.cc)
target_link_libraries(spotps PRIVATE spotps_cli)
