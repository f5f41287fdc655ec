add_executable(experiment-threaded-http main.cpp)
target_link_libraries(experiment-threaded-http PRIVATE quorra_http)
