add_executable(quorra-estimator-speed main.cpp)
target_link_libraries(quorra-estimator-speed PRIVATE quorra_estimator quorra_ensemble CLI11::CLI11
                      nlohmann_json::nlohmann_json)
