! A flood that fills a channel. Usage: mpirun -n 4 solver_fortran INFLOW
program solver
  use, intrinsic :: iso_fortran_env, only: real64
  use mpi_f08
  use quorra
  implicit none
  integer, parameter :: cells = 1000
  integer :: rank, ranks, cell, step
  integer, allocatable :: cell_ids(:)
  real(real64), allocatable :: centres(:, :)
  real(real64) :: inflow = 100
  character(64) :: argument
  type(quorra_run) :: run

  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  call MPI_Comm_size(MPI_COMM_WORLD, ranks)
  call get_command_argument(1, argument)
  if (argument /= "") read (argument, *) inflow

  ! Ids count from 0. The -1 at each end is a ghost cell, whose value Quorra never reads.
  cell_ids = [-1, (cell, cell=cells*rank/ranks, cells*(rank + 1)/ranks - 1), -1]

  ! With the cells' centres, Quorra can refuse a run whose mesh is not the study's.
  centres = reshape(cell_ids + 0.5_real64, [1, size(cell_ids)])

  call run%attach(cell_ids, MPI_COMM_WORLD%MPI_VAL, centres=centres)
  do step = 0, run%steps - 1
    call run%send("depth", step, inflow*(step + 1)/(cell_ids + 100))
  end do
  call run%finish()
  call run%detach()
  call MPI_Finalize()
end program
