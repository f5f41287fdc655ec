! Sends the numbers 1 to 6 at every step, each time as another kind of argument.
program strided
  use quorra
  implicit none
  type cell
    integer :: id
    real(8) :: h
    real(4) :: u
  end type
  type(cell), target :: cells(6)
  type(quorra_run) :: run
  real(8), target :: state(3, 6)
  real(4) :: single(3, 6)
  real(8) :: shifted(-2:3)
  real(8), pointer :: depths(:)
  integer, pointer :: ids(:)
  integer :: i

  do i = 1, 6
    cells(i) = cell(i - 1, i, i)
    state(:, i) = [i, -i, 7 - i]
  end do
  single = real(state)
  depths => cells%h
  ids => cells%id
  if (command_argument_count() == 0) then
    call run%attach(cells%id)
  else
    call attach_pointer(ids)
  end if
  call run%send("depth", 0, state(1, :))
  call run%send("depth", 1, state(3, 6:1:-1))
  call run%send("depth", 2, cells%h)
  call run%send("depth", 3, cells%u)
  call run%send("depth", 4, depths)
  call run%send("depth", 5, state(3, [6, 5, 4, 3, 2, 1]))
  associate (h => state(1, :), s => single(1, :), c => cells%h)
    call run%send("depth", 6, h)
    call run%send("depth", 7, s)
    call run%send("depth", 8, c)
  end associate
  call send_pointer(depths)
  shifted = state(1, :)
  call run%send("depth", 10, shifted)
  call run%send("depth", 11, 7 - shifted(3:-2:-1))
  call run%send("depth", 12, real(shifted))
  shifted = state(3, :)
  call run%send("depth", 13, shifted(3:-2:-1))
  call run%finish()
contains
  subroutine attach_pointer(cell_ids)
    integer, pointer :: cell_ids(:)
    call run%attach(cell_ids)
  end subroutine

  subroutine send_pointer(values)
    real(8), pointer :: values(:)
    call run%send("depth", 9, values)
  end subroutine
end program
