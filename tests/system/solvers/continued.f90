! The same as continued.cpp.
program continued
  use quorra
  implicit none
  type(quorra_run) :: run
  integer :: cells(1000), i, first, step

  cells = [(i, i=0, 999)]
  call run%attach(cells)
  call run%resume(found=first)
  first = max(first, 0)
  do step = first, run%steps - 1
    if (step == first + 4) then
      call run%save(step)
      stop 75
    end if
    call run%send("depth", step, real((run%id + 1)*max(mod(cells + 5*step, 12) - step, 0)))
  end do
  call run%finish()
  call run%detach()
end program
