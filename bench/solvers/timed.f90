! The same as timed.c.
program timed
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use mpi_f08
  use quorra
  implicit none
  character(4096) :: folder, rank, word
  integer :: file, step, steps, unset
  integer(int64) :: count
  integer(int64), allocatable :: ids(:)
  real(real64), allocatable :: values(:, :)
  real(real64) :: began, attached, ended
  type(quorra_run) :: run

  call get_environment_variable("OMPI_COMM_WORLD_RANK", rank, status=unset)
  if (unset == 0) call MPI_Init()
  if (unset /= 0) rank = "0"
  call get_command_argument(1, folder)
  call get_command_argument(2, word)
  read (word, *) steps
  open (newunit=file, file=trim(folder)//"/"//trim(rank), access="stream", action="read")
  read (file) count
  allocate (ids(count), values(count, 0:1))
  read (file) ids, values
  if (unset == 0) call MPI_Barrier(MPI_COMM_WORLD)

  call cpu_time(began)
  if (unset == 0) call run%attach(ids, MPI_COMM_WORLD%MPI_VAL)
  if (unset /= 0) call run%attach(ids)
  call cpu_time(attached)
  do step = 0, steps - 1
    call run%send("depth", step, values(:, mod(step, 2)))
  end do
  call run%finish()
  call run%detach()
  call cpu_time(ended)
  print *, attached - began, ended - began
  if (unset == 0) call MPI_Finalize()
end program
