quorra_module(quorra_protocol_wire spdlog::spdlog)
