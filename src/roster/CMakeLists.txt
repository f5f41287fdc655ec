quorra_module(roster quorra_directory quorra_os nlohmann_json::nlohmann_json)
