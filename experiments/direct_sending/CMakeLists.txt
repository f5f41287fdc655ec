add_executable(experiment-direct-sending main.cpp receiver.cpp senders.cpp)
target_link_libraries(experiment-direct-sending PRIVATE quorra_client quorra_scenario)
