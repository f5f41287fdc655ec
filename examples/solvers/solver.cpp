// A flood that fills a channel. Usage: mpirun -n 4 solver_cpp INFLOW
#include <quorra/quorra_mpi.h>

#include <iostream>
#include <quorra/quorra.hpp>

constexpr int kCells = 1000;

void simulate(double inflow, int rank, int ranks) {
  // Any partition will do. Here each rank has one stretch of the channel.
  std::vector<int64_t> cell_ids;
  std::vector<double> centres;
  for (int cell = kCells * rank / ranks; cell < kCells * (rank + 1) / ranks; ++cell) {
    cell_ids.push_back(cell);
    centres.push_back(cell + 0.5);
  }

  // With the cells' centres, Quorra can refuse a run whose mesh is not the study's.
  quorra_options options = QUORRA_OPTIONS_INIT;
  options.centres = centres.data();
  options.axes = 1;

  quorra::Run run(cell_ids, quorra_mpi_group(MPI_COMM_WORLD), &options);
  std::vector<double> depth(cell_ids.size());
  for (int step = 0; step < run.steps(); ++step) {
    for (size_t i = 0; i < depth.size(); ++i) depth[i] = inflow * (step + 1) / (cell_ids[i] + 100);
    run.send("depth", step, depth);
  }
  run.finish();
}

int main(int argc, char** argv) {
  int rank, ranks;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  try {
    simulate(argc > 1 ? std::stod(argv[1]) : 100, rank, ranks);
  } catch (const std::exception& error) {
    std::cerr << "error: " << error.what() << '\n';
    MPI_Abort(MPI_COMM_WORLD, 1);
  }
  return MPI_Finalize();
}
