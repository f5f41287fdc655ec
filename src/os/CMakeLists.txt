quorra_module(os quorra_env OpenSSL::SSL)
# Otherwise Asio exports its symbols from the solver's library.
target_compile_definitions(quorra_os PUBLIC ASIO_DISABLE_VISIBILITY)
