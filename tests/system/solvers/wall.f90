! For three ranks. Each has one cell, and two faces of the wall.
program wall
  use mpi
  use quorra
  implicit none
  type(quorra_run) :: run
  integer :: rank, faces(2), step, error

  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  call run%attach([rank], MPI_COMM_WORLD)
  faces = [int(run%field_cells("p")) - 1 - rank, rank]
  call run%attach_place("wall", faces, centres=reshape(faces + 0.5d0, [1, 2]))
  do step = 0, run%field_steps("p") - 1
    call run%send("p", step, real((1 - 2*step)*faces))
  end do
  call run%finish()
  call run%detach()
  call MPI_Finalize(error)
end program
