spotps_add_library(net spotps_base absl::strings OpenSSL::SSL)
# Asio detects this only after a standard header. Without it in every source file, Asio's per-thread
# cache passes blocks of aligned_alloc to operator delete, and those of operator new to free.
target_compile_definitions(spotps_net PRIVATE ASIO_HAS_STD_ALIGNED_ALLOC=1)
