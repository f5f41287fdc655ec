find_package(ZLIB REQUIRED)
quorra_module(quorra_platform_curl nlohmann_json::nlohmann_json spdlog::spdlog ZLIB::ZLIB)
