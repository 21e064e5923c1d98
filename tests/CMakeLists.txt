find_package(GTest REQUIRED)

add_library(aws_environment OBJECT unit/aws_environment.cc)
target_link_libraries(aws_environment PRIVATE GTest::gtest)

# spotps_add_test(<program> [<shard count>])
#
# Registers a GoogleTest program. The shards of a slow one run in parallel, and start first.
function(spotps_add_test program)
  set(shard_count 1)
  if(ARGN)
    set(shard_count ${ARGN})
  endif()
  math(EXPR last_index "${shard_count} - 1")
  foreach(index RANGE ${last_index})
    add_test(NAME ${program}.${index} COMMAND ${program})
    set(environment AWS_EC2_METADATA_DISABLED=true GTEST_TOTAL_SHARDS=${shard_count}
                    GTEST_SHARD_INDEX=${index})
    set_tests_properties(${program}.${index} PROPERTIES LABELS gtest COST ${shard_count}
                                                        ENVIRONMENT "${environment}")
  endforeach()
endfunction()

set(scheduler_shard_count 32)
set(data_shard_count 6)
set(models_shard_count 6)
set(submit_shard_count 12)

# One executable, <component>_test, for each directory tests/unit/<component>.
file(GLOB unit_directories CONFIGURE_DEPENDS LIST_DIRECTORIES true unit/*)
foreach(directory ${unit_directories})
  get_filename_component(component ${directory} NAME)
  file(GLOB sources CONFIGURE_DEPENDS ${directory}/*.cc)
  if(sources)
    add_executable(${component}_test ${sources} $<TARGET_OBJECTS:aws_environment>)
    target_include_directories(${component}_test PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
    target_link_libraries(${component}_test PRIVATE spotps_cli GTest::gmock GTest::gtest_main)
    spotps_add_test(${component}_test ${${component}_shard_count})
  endif()
endforeach()

add_subdirectory(reference)
add_subdirectory(simulation)
add_subdirectory(threads)

foreach(library disk_faults dns_faults)
  add_library(${library} MODULE cluster/${library}.cc)
  set_target_properties(${library} PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
endforeach()
add_subdirectory(fuzz)

# Every GoogleTest program, identified by the suffix _test.
add_custom_target(gtest_programs)
foreach(directory . simulation threads)
  get_directory_property(targets DIRECTORY ${directory} BUILDSYSTEM_TARGETS)
  list(FILTER targets INCLUDE REGEX "_test$")
  add_dependencies(gtest_programs ${targets})
endforeach()
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)
target_link_libraries(client_test PRIVATE PkgConfig::httplib)
target_link_libraries(dashboard_test PRIVATE PkgConfig::httplib)
find_package(ZLIB REQUIRED)
target_link_libraries(data_test PRIVATE ZLIB::ZLIB)
set_source_files_properties(
  unit/data/parquet_pages_test.cc PROPERTIES COMPILE_DEFINITIONS
  "SPOTPS_HAS_PARQUET=$<TARGET_EXISTS:spotps_parquet>;SPOTPS_DATA_TEST_DIRECTORY=\"${CMAKE_CURRENT_SOURCE_DIR}/unit/data\"")
if(TARGET spotps_parquet)
  add_dependencies(data_test spotps_parquet)
  add_dependencies(parquet_fuzzer spotps_parquet)
endif()
