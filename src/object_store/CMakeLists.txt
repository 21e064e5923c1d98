find_package(pugixml REQUIRED)
spotps_add_library(object_store spotps_base absl::strings pugixml::pugixml)
