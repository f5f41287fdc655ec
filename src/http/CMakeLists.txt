quorra_module(http quorra_os quorra_directory nlohmann_json::nlohmann_json OpenSSL::SSL PkgConfig::httplib Boost::headers)
