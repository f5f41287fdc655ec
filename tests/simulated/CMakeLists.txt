quorra_module(simulated quorra_wire)
target_include_directories(quorra_simulated PUBLIC ${PROJECT_SOURCE_DIR}/tests)
