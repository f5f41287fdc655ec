! Two cells, sent four times in each of the study's first two steps, as doubles and floats in turn.
program by_time
  use quorra
  implicit none
  type(quorra_run) :: run
  double precision, allocatable :: times(:)
  double precision :: table(2, 2)
  integer :: i

  call run%attach([0, 1])
  times = run%step_times("depth")
  call run%ends_at("depth", times(4))
  do i = 0, 8
    if (i == 8) call run%ends_at("depth", 4)
    table = reshape([i, 99, -i, 99], [2, 2])
    if (mod(i, 2) == 0) call run%send_at("depth", i*times(2)/4, table(1, :))
    if (mod(i, 2) == 1) call run%send_at("depth", i*times(2)/4, real(table(1, :)))
  end do
  call run%finish()
  call run%detach()
end program
