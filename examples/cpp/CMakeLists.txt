# Builds against an installed spotps: cmake -S . -B build -DCMAKE_PREFIX_PATH=<prefix>
cmake_minimum_required(VERSION 3.16)
project(counting_worker LANGUAGES CXX)

find_package(spotps 0.2 REQUIRED)

foreach(name counting_worker logistic_worker score_logistic_row score_row)
  add_executable(${name} ${name}.cc)
  target_link_libraries(${name} PRIVATE spotps::client)
endforeach()
