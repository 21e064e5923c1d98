# Assembles the Python package in <build>/python.
set(Python_EXECUTABLE /usr/bin/python3 CACHE FILEPATH "The interpreter to build the package for")
find_package(Python 3.9 REQUIRED COMPONENTS Interpreter Development.Module)
find_package(pybind11 CONFIG REQUIRED)

set(package_directory ${PROJECT_BINARY_DIR}/python/spotps)

pybind11_add_module(spotps_native NO_EXTRAS native/module.cc native/examples.cc native/predictor.cc
                    native/model_files.cc native/dcn_model.cc native/segments.cc)
target_link_libraries(spotps_native PRIVATE spotps_models)
target_link_options(spotps_native PRIVATE LINKER:--exclude-libs,ALL LINKER:--as-needed)
set_target_properties(spotps_native PROPERTIES OUTPUT_NAME _native
                                               LIBRARY_OUTPUT_DIRECTORY ${package_directory})

file(GLOB_RECURSE package_files CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/spotps
     spotps/*.py spotps/*.pyi spotps/py.typed)
foreach(file ${package_files})
  add_custom_command(
    OUTPUT ${package_directory}/${file}
    COMMAND ${CMAKE_COMMAND} -E copy ${CMAKE_CURRENT_SOURCE_DIR}/spotps/${file}
            ${package_directory}/${file}
    DEPENDS spotps/${file})
endforeach()
list(TRANSFORM package_files PREPEND ${package_directory}/)
add_custom_target(spotps_python ALL DEPENDS spotps_native ${package_files})
