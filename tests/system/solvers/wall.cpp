// For three ranks. Each has one cell, and two faces of the wall.
#include <quorra/quorra_mpi.h>

#include <quorra/quorra.hpp>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  {
    quorra::Run run({rank}, quorra_mpi_group(MPI_COMM_WORLD));
    const int64_t far = run.cells("p") - 1 - rank;
    const double centres[] = {far + 0.5, rank + 0.5};
    run.attach_place("wall", {far, rank}, centres, 1);
    for (int64_t step = 0; step < run.steps("p"); ++step) {
      const double sign = 1 - 2 * step;
      run.send("p", step, std::vector<double>{sign * far, sign * rank});
    }
    run.finish();
  }
  MPI_Finalize();
}
