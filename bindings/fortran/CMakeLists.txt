# Installed as source: a compiled module suits only one compiler, and its glue only one MPI.
install(FILES quorra.f90 quorra_fortran.c DESTINATION ${CMAKE_INSTALL_DATADIR}/quorra/fortran)
