! The same as saved.c.
program saved
  use, intrinsic :: iso_fortran_env, only: int64
  use quorra
  implicit none
  character(20) :: word
  integer :: count, cell, found, step
  integer, allocatable :: ids(:)
  integer(int64) :: began, ended, rate
  type(quorra_run) :: run

  call get_command_argument(1, word)
  read (word, *) count
  ids = [(cell, cell=0, count - 1)]
  call run%attach(ids)
  call system_clock(began, rate)
  call run%resume(found=found)
  if (found < 0) then
    do step = 0, run%steps - 1
      call run%send("depth", step, real(ids + step))
    end do
    call system_clock(began)
    call run%save(0)
  end if
  call system_clock(ended)
  print *, real(ended - began)/real(rate)
  if (found >= 0) call run%finish()
  call run%detach()
end program
