# <build>/parquet/libspotps_parquet.so, the only code that links Apache Arrow.
find_package(Parquet CONFIG QUIET)
if(Parquet_FOUND AND Parquet_VERSION VERSION_GREATER_EQUAL 17)
  set(arrow_libraries Parquet::parquet_shared)
else()
  execute_process(COMMAND ${PROJECT_SOURCE_DIR}/tools/conda-environment find arrow
                  OUTPUT_VARIABLE arrow_prefix OUTPUT_STRIP_TRAILING_WHITESPACE)
  find_program(micromamba_path micromamba NO_CACHE)
  if(NOT arrow_prefix AND micromamba_path)
    execute_process(COMMAND ${PROJECT_SOURCE_DIR}/tools/conda-environment install arrow
                    OUTPUT_VARIABLE arrow_prefix OUTPUT_STRIP_TRAILING_WHITESPACE)
  endif()
  if(NOT arrow_prefix)
    message(NOTICE "Building without Parquet; to add it, install micromamba or libparquet-dev 17+")
    return()
  endif()
  set(arrow_libraries ${PROJECT_BINARY_DIR}/parquet/libparquet-spotps-arrow.so
                      ${PROJECT_BINARY_DIR}/parquet/libarrow-spotps-arrow.so)
  set(copy_script ${PROJECT_SOURCE_DIR}/tools/copy-arrow-libraries)
  add_custom_command(OUTPUT ${arrow_libraries} VERBATIM
                     DEPENDS ${copy_script} ${PROJECT_SOURCE_DIR}/tools/weaken_unique_symbols.py
                     COMMAND ${copy_script} ${arrow_prefix} ${PROJECT_BINARY_DIR}/parquet)
  include_directories(SYSTEM ${arrow_prefix}/include)
endif()

file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_library(spotps_parquet MODULE ${sources})
target_include_directories(spotps_parquet PRIVATE ${PROJECT_SOURCE_DIR}/src
                                                  ${PROJECT_SOURCE_DIR}/include)
target_link_libraries(spotps_parquet PRIVATE ${arrow_libraries})
# Clang leaves the symbols of its sanitizers to the program.
target_link_options(spotps_parquet PRIVATE $<$<CXX_COMPILER_ID:GNU>:LINKER:--no-undefined>)
set_target_properties(
  spotps_parquet PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/parquet
                            CXX_VISIBILITY_PRESET hidden INSTALL_RPATH $ORIGIN)
add_dependencies(spotps spotps_parquet)
add_dependencies(spotps_native spotps_parquet)
file(MAKE_DIRECTORY ${PROJECT_BINARY_DIR}/python/spotps)
file(CREATE_LINK ../../parquet ${PROJECT_BINARY_DIR}/python/spotps/parquet SYMBOLIC)

if(arrow_prefix)
  add_custom_target(arrow_copies DEPENDS ${arrow_libraries})
  add_dependencies(spotps_parquet arrow_copies)
endif()

function(spotps_install_parquet)
  install(TARGETS spotps_parquet LIBRARY DESTINATION lib/spotps/parquet ${ARGN})
  if(arrow_prefix)
    install(DIRECTORY ${PROJECT_BINARY_DIR}/parquet/ DESTINATION lib/spotps/parquet ${ARGN}
            PATTERN libspotps_parquet.so EXCLUDE)
  endif()
endfunction()
spotps_install_parquet(COMPONENT parquet)
spotps_install_parquet(COMPONENT client EXCLUDE_FROM_ALL)
