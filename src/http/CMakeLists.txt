quorra_module(http quorra_os nlohmann_json::nlohmann_json OpenSSL::SSL PkgConfig::httplib Boost::headers)
