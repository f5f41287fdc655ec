add_library(quorra_accuracy STATIC classic.cpp sources.cpp trial.cpp)
target_link_libraries(quorra_accuracy PUBLIC quorra_estimator quorra_ensemble CLI11::CLI11
                      nlohmann_json::nlohmann_json Threads::Threads)

add_executable(quorra-accuracy-trial main.cpp)
add_executable(quorra-stated-error-trial stated_main.cpp)
target_link_libraries(quorra-accuracy-trial PRIVATE quorra_accuracy)
target_link_libraries(quorra-stated-error-trial PRIVATE quorra_accuracy)
