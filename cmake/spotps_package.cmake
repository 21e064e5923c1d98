# The client as a shared library, and its CMake package: find_package(spotps), spotps::client.
include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

# These files define the public API. The rest comes from the static libraries, whose symbols
# stay hidden, so that a user's program needs none of their dependencies' headers.
add_library(spotps_shared SHARED src/client/runtime/unit.cc src/client/runtime/worker.cc
                                 src/models/custom/field_names.cc src/models/custom/unit_input.cc
                                 src/models/serving/public_featurizer.cc
                                 src/models/serving/public_model.cc
                                 src/models/serving/public_predictor.cc)
add_library(spotps::client ALIAS spotps_shared)
target_link_libraries(spotps_shared PRIVATE spotps_models)
target_link_options(spotps_shared PRIVATE LINKER:--exclude-libs,ALL LINKER:--as-needed
                                          LINKER:--no-undefined)
target_compile_features(spotps_shared PUBLIC cxx_std_20)
target_include_directories(spotps_shared INTERFACE $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                                                   $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
set_target_properties(
  spotps_shared PROPERTIES OUTPUT_NAME spotps EXPORT_NAME client VERSION ${PROJECT_VERSION}
                           SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR})

set(package_config_directory ${CMAKE_INSTALL_LIBDIR}/cmake/spotps)
write_basic_package_version_file(spotps-config-version.cmake COMPATIBILITY SameMajorVersion)
install(TARGETS spotps_shared EXPORT spotps_targets LIBRARY COMPONENT client)
install(DIRECTORY include/spotps TYPE INCLUDE COMPONENT client)
install(EXPORT spotps_targets FILE spotps-config.cmake NAMESPACE spotps::
        DESTINATION ${package_config_directory} COMPONENT client)
install(FILES ${PROJECT_BINARY_DIR}/spotps-config-version.cmake
        DESTINATION ${package_config_directory} COMPONENT client)
