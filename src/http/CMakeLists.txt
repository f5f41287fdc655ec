quorra_module(http quorra_base nlohmann_json::nlohmann_json OpenSSL::SSL PkgConfig::httplib)
