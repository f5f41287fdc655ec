quorra_module(quorra_protocol_wire)
target_include_directories(quorra_simulated PUBLIC ${PROJECT_SOURCE_DIR}/tests)
