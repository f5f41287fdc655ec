! One of the solvers of test_cut_runs.py, which says what its arguments are.
module stopping
  logical, volatile :: told = .false.
contains
  subroutine tell()
    told = .true.
  end subroutine
end module

program stoppable
  use quorra
  use stopping
  implicit none
  integer, parameter :: sigterm = 15
  type(quorra_run) :: run
  character(8) :: way, field
  integer :: send, status

  call get_command_argument(1, way)
  call signal(sigterm, tell)
  call run%attach([0])
  do send = 0, 99
    if (send == argument(4)) call run%ends_at("depth", argument(2), status)
    if (send == argument(5)) then
      if (way == "exit") stop
      if (way /= "signal") exit
      call kill(getpid(), sigterm)
    end if
    if (told .or. send/2 > argument(2)) exit
    field = merge("speed", "depth", mod(send, 2) == 1)
    if (argument(3) == 1) call run%send_at(field, dble(send/2), [send + 1d0])
    if (argument(3) == 0) call run%send(field, send/2, [send + 1d0])
  end do
  call run%finish(status)
  call run%detach()
contains
  integer function argument(place)
    integer, intent(in) :: place
    character(8) :: text
    call get_command_argument(place, text)
    read (text, *) argument
  end function
end program
