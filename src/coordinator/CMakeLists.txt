quorra_module(coordinator quorra_wire spdlog::spdlog)
