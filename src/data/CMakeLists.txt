find_package(ZLIB REQUIRED)
spotps_add_library(data spotps_object_store absl::strings ZLIB::ZLIB)
