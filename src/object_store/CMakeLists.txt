find_package(pugixml REQUIRED)
spotps_add_library(object_store spotps_base absl::strings absl::time pugixml::pugixml
                   nlohmann_json::nlohmann_json OpenSSL::Crypto)
