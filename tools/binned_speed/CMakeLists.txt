add_executable(quorra-binned-speed main.cpp)
target_link_libraries(quorra-binned-speed PRIVATE quorra_estimator quorra_ensemble CLI11::CLI11)
