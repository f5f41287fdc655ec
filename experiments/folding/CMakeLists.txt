add_executable(experiment-folding main.cpp designs.cpp classify.cpp)
target_link_libraries(experiment-folding PRIVATE quorra_study quorra_ensemble CLI11::CLI11
                      nlohmann_json::nlohmann_json)
set_source_files_properties(classify.cpp PROPERTIES COMPILE_OPTIONS -O3)
