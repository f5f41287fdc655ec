add_executable(experiment-disk-path disk_path.cpp cached_file.cpp)
target_link_libraries(experiment-disk-path PRIVATE quorra_platform_os)
add_executable(experiment-link-cost link_cost.cpp)
target_link_libraries(experiment-link-cost PRIVATE quorra_platform_os)
