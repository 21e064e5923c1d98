pkg_check_modules(ISAL REQUIRED IMPORTED_TARGET libisal)
spotps_add_library(data spotps_object_store absl::strings absl::time PkgConfig::ISAL)
