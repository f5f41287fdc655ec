set(MPI_CXX_SKIP_MPICXX ON)
find_package(MPI REQUIRED COMPONENTS CXX)
add_executable(experiment-deferred-shuffle main.cpp)
target_link_libraries(experiment-deferred-shuffle PRIVATE quorra_client quorra_scenario MPI::MPI_CXX)
