spotps_add_library(client spotps_rpc absl::strings nlohmann_json::nlohmann_json)
