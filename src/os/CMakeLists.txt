quorra_module(os quorra_env OpenSSL::SSL)
