find_package(Eigen3 REQUIRED NO_MODULE)

spotps_add_library(submit spotps_migration)
target_link_libraries(spotps_submit PRIVATE Eigen3::Eigen)
