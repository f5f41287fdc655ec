quorra_module(rank quorra_store quorra_wire spdlog::spdlog)
