cmake_minimum_required(VERSION 3.25)
project(spotps VERSION 0.6.0 LANGUAGES CXX)

option(SPOTPS_BUILD_TESTS "Build the tests and benchmarks" OFF)
option(SPOTPS_BUILD_PARQUET "Build the Parquet module if Apache Arrow is available" ON)

if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "" FORCE)
endif()
set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
# Replicas must compute identical bits on every instruction set, so FMA contraction is off.
# -Wno-restrict: GCC 12 reports false positives in std::string (GCC bug 105329).
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -ffp-contract=off
                    -fno-math-errno -fno-semantic-interposition
                    $<$<CXX_COMPILER_ID:GNU>:-Wno-restrict>)
add_compile_definitions(SPOTPS_VERSION="${PROJECT_VERSION}")

find_package(absl REQUIRED)
find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(Protobuf REQUIRED)
find_package(spdlog REQUIRED)
find_package(Threads REQUIRED)

include(cmake/spotps_library.cmake)

foreach(component base net protocol rpc object_store data input table etcd client models server
                  migration coordinator submit dashboard cli)
  add_subdirectory(src/${component})
endforeach()
add_subdirectory(python)
if(SPOTPS_BUILD_PARQUET)
  add_subdirectory(src/arrow_module)
endif()
include(cmake/spotps_package.cmake)
add_subdirectory(packaging)

if(SPOTPS_BUILD_TESTS)
  enable_testing()
  add_subdirectory(tests)
  add_subdirectory(benchmarks)
endif()
