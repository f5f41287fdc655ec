quorra_module(supervisor quorra_roster quorra_config spdlog::spdlog)
