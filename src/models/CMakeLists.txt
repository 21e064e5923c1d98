find_package(Eigen3 REQUIRED NO_MODULE)

spotps_add_library(models spotps_client spotps_table spotps_data nlohmann_json::nlohmann_json)
target_link_libraries(spotps_models PRIVATE Eigen3::Eigen)
