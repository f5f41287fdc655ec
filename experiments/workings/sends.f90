! Prints the mean seconds for one send_at of "depth". Usage: sends time CELLS
program sends
  use quorra
  implicit none
  type(quorra_run) :: run
  double precision, allocatable :: values(:)
  character(20) :: word
  integer :: cells, i
  integer(8) :: began, ended, rate

  call get_command_argument(2, word)
  read (word, *) cells
  call run%attach([(i, i=0, cells - 1)])
  allocate (values(cells))
  call random_number(values)
  call system_clock(began, rate)
  do i = 0, run%steps - 1
    call run%send_at("depth", dble(i), values)
  end do
  call system_clock(ended)
  call run%finish()
  print *, dble(ended - began)/rate/run%steps
end program
