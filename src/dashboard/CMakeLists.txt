pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET prometheus-cpp-core)
spotps_add_library(dashboard spotps_client PkgConfig::prometheus)
# As in src/net/CMakeLists.txt.
target_compile_definitions(spotps_dashboard PRIVATE ASIO_HAS_STD_ALIGNED_ALLOC=1)

# The assets are embedded in the binary.
foreach(name index.html dashboard.css dashboard.js)
  set(path ${CMAKE_CURRENT_LIST_DIR}/assets/${name})
  file(READ ${path} asset_${name})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${path})
endforeach()
configure_file(${CMAKE_CURRENT_LIST_DIR}/assets.h.in
               ${SPOTPS_GENERATED_DIRECTORY}/dashboard/assets.h @ONLY)
