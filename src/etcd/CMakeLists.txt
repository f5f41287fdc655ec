quorra_module(etcd quorra_os nlohmann_json::nlohmann_json spdlog::spdlog http_parser)
