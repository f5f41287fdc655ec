add_library(quorra_ensemble STATIC ensemble.cpp)
target_include_directories(quorra_ensemble PUBLIC ${PROJECT_SOURCE_DIR}/tools)
# None of these changes a result; they let the compiler vectorise square roots and selections.
target_compile_options(quorra_ensemble PRIVATE -O3 -fno-math-errno -fno-trapping-math)

add_library(quorra_synthetic SHARED ensemble_abi.cpp)
target_link_libraries(quorra_synthetic PRIVATE quorra_ensemble)

# The solvers reach Quorra only as real ones do: through libquorra.
add_library(quorra_scenario STATIC attempt.cpp partition.cpp scenario.cpp thread_group.cpp)
target_link_libraries(quorra_scenario PUBLIC quorra_ensemble Quorra::quorra CLI11::CLI11
                      nlohmann_json::nlohmann_json)

add_executable(quorra-synthetic-host host_main.cpp)
target_link_libraries(quorra-synthetic-host PRIVATE quorra_scenario Threads::Threads)
install(TARGETS quorra-synthetic-host)
quorra_final_rpath(quorra-synthetic-host $ORIGIN/../${CMAKE_INSTALL_LIBDIR} $ORIGIN/../lib)

set(MPI_CXX_SKIP_MPICXX ON)
find_package(MPI REQUIRED COMPONENTS CXX)
add_executable(quorra-synthetic-solver solver_main.cpp)
target_link_libraries(quorra-synthetic-solver PRIVATE quorra_scenario MPI::MPI_CXX)
