! Has cells 3 and 1, and declares the number in its first argument.
program footprint
  use quorra
  implicit none
  type(quorra_run) :: run
  character(8) :: word
  integer :: cells

  call get_command_argument(1, word)
  read (word, *) cells
  call run%attach([3, 1])
  call run%declare_footprint(cells)
  call run%send("depth", 0, [3.0, 1.0])
  call run%finish()
  call run%detach()
end program
