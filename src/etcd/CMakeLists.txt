pkg_check_modules(nghttp2 REQUIRED IMPORTED_TARGET libnghttp2)
spotps_add_library(etcd spotps_rpc nlohmann_json::nlohmann_json PkgConfig::nghttp2)
