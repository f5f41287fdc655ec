# A solver's own project, built against an installed Quorra. See README.md.
cmake_minimum_required(VERSION 3.18)
project(QuorraExampleSolvers C CXX Fortran)

find_package(MPI REQUIRED)
find_package(Quorra 0.1 REQUIRED COMPONENTS Fortran)

add_executable(solver_c solver.c)
target_link_libraries(solver_c Quorra::quorra MPI::MPI_C)

add_executable(solver_cpp solver.cpp)
target_link_libraries(solver_cpp Quorra::quorra MPI::MPI_CXX)

add_executable(solver_fortran solver.f90)
target_link_libraries(solver_fortran Quorra::fortran MPI::MPI_Fortran)
