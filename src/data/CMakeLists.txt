pkg_check_modules(ISAL REQUIRED IMPORTED_TARGET libisal)
spotps_add_library(data spotps_object_store absl::strings absl::time PkgConfig::ISAL)
if(Protobuf_USE_STATIC_LIBS)
  set_source_files_properties(parquet/module_loader.cc PROPERTIES COMPILE_DEFINITIONS
                                                                  SPOTPS_STATIC_PROTOBUF)
endif()
