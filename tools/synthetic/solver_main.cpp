// A synthetic solver as an ordinary MPI program: one attempt at the run named in its environment.
#include <quorra/quorra_mpi.h>

#include <CLI/CLI.hpp>
#include <cstdio>

#include "synthetic/attempt.h"

namespace {

// Unlike MPI_Barrier it does not spin, so many runs can share a machine.
void barrier() {
  MPI_Request request;
  MPI_Ibarrier(MPI_COMM_WORLD, &request);
  quorra_mpi_wait(&request, -1);
}

}  // namespace

int main(int argc, char** argv) {
  using namespace quorra::synthetic;
  CLI::App app("Sends one synthetic run to the study in $QUORRA_DIR.");
  Scenario scenario;
  scenario.add_options(app);
  CLI11_PARSE(app, argc, argv);
  quorra_options options = QUORRA_OPTIONS_INIT;
  options.run = launched_run();

  MPI_Init(&argc, &argv);
  const Rank rank{quorra_mpi_group(MPI_COMM_WORLD), barrier};
  const AttemptLog log = play_attempt(scenario, options, rank);
  if (rank.group.rank == 0 && log.status != QUORRA_OK) {
    std::fprintf(stderr, "error: %s\n", log.error.c_str());
  }
  MPI_Finalize();
  return log.status;
}
