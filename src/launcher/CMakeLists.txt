quorra_module(launcher quorra_design quorra_directory quorra_http quorra_ledger spdlog::spdlog)
