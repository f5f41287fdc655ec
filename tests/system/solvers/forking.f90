! Forks after every step. The children try to finish, then abandon, detach and stop.
program forking
  use, intrinsic :: iso_c_binding
  use quorra
  implicit none
  interface
    integer(c_int) function fork() bind(c)
      import
    end function
    integer(c_int) function wait_for_child(status) bind(c, name="wait")
      import
      integer(c_int), intent(out) :: status
    end function
  end interface
  type(quorra_run) :: run
  integer :: cell, step, status

  call run%attach([(cell, cell=0, 999)])
  do step = 0, run%steps - 1
    call run%send("depth", step, [(real(step), cell=0, 999)])
    call execute_command_line("true")
    if (fork() == 0) then
      call run%finish(status)
      if (status /= quorra_bad_input) error stop
      call run%abandon("the child gives up")
      call run%detach()
      stop
    end if
    if (wait_for_child(status) < 0) error stop
    if (status /= 0) error stop
  end do
  call run%finish()
  call run%detach()
end program
