# oneDNN is loaded at run time; see dcn/onednn_library.h.
find_path(DNNL_INCLUDE_DIRECTORY dnnl.h REQUIRED)
find_package(Eigen3 REQUIRED NO_MODULE)
spotps_add_library(models spotps_client spotps_table spotps_input nlohmann_json::nlohmann_json
                   OpenSSL::Crypto)
target_link_libraries(spotps_models PRIVATE Eigen3::Eigen)
target_include_directories(spotps_models SYSTEM PUBLIC ${DNNL_INCLUDE_DIRECTORY})
# Unlike a replica's arithmetic, a worker's may depend on the instruction set.
set_source_files_properties(training/local_model.cc PROPERTIES COMPILE_OPTIONS -ffp-contract=fast)
# GCC vectorizes a minimum of floats only if their comparison cannot trap.
set_source_files_properties(training/amplification.cc PROPERTIES COMPILE_OPTIONS -fno-trapping-math)
set_source_files_properties(dcn/integer_blocks.cc dcn/integer_product.cc
                            PROPERTIES COMPILE_OPTIONS "-ffp-contract=fast;-Wno-psabi")
