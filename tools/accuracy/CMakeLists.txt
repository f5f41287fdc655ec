add_executable(quorra-accuracy-trial classic.cpp main.cpp sources.cpp)
target_link_libraries(quorra-accuracy-trial PRIVATE quorra_estimator quorra_ensemble CLI11::CLI11
                      nlohmann_json::nlohmann_json Threads::Threads)
