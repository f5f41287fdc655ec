quorra_module(etcd quorra_curl nlohmann_json::nlohmann_json spdlog::spdlog)
