quorra_module(quorra_platform_env OpenSSL::SSL)
# Otherwise Asio exports its symbols from the solver's library, and chooses its allocator by the
# order of each file's includes, so that memory from one is freed by the other.
target_compile_definitions(quorra_platform_os PUBLIC ASIO_DISABLE_VISIBILITY ASIO_DISABLE_STD_ALIGNED_ALLOC)
