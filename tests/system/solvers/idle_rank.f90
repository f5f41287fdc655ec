! Its first rank has no cells, and passes expressions. With an argument, it attaches through a
! procedure that passes on centres which it was not given.
program idle_rank
  use mpi
  use quorra
  implicit none
  type(quorra_run) :: run
  integer, allocatable :: numbers(:)
  real(8), allocatable :: centres(:, :)
  integer :: own_rank, i, error

  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, own_rank, error)
  numbers = [(i, i=1, merge(0, 6, own_rank == 0))]
  centres = reshape(real(numbers, 8), [1, size(numbers)])
  if (command_argument_count() > 0) then
    call attach()
  else
    call run%attach(numbers - 1, MPI_COMM_WORLD, centres=centres*2)
  end if
  call run%send("depth", 0, real(numbers, 8))
  call run%send("depth", 1, real(numbers, 4))
  call run%finish()
  call MPI_Finalize(error)
contains
  subroutine attach(given)
    real(8), intent(in), optional, allocatable :: given(:, :)
    call run%attach(numbers - 1, MPI_COMM_WORLD, centres=given)
  end subroutine
end program
