// A synthetic solver as an ordinary MPI program: one attempt at the run named in its environment.
#include <fcntl.h>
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
  double started = wall_clock();
  CLI::App app("Sends one synthetic run to the study in $QUORRA_DIR.");
  Scenario scenario;
  scenario.add_options(app);
  std::string record = "/dev/null";
  app.add_option("--record", record,
                 "Append one line of JSON to this file, of the first rank's calls");
  CLI11_PARSE(app, argc, argv);
  quorra_options options = QUORRA_OPTIONS_INIT;
  options.run = launched_run();

  MPI_Init(&argc, &argv);
  MPI_Allreduce(MPI_IN_PLACE, &started, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
  const Rank rank{quorra_mpi_group(MPI_COMM_WORLD), barrier};
  AttemptLog log = play_attempt(scenario, options, rank);
  log.started = started;
  if (rank.group.rank == 0) {
    log.append_to(open(record.c_str(), O_WRONLY | O_APPEND | O_CREAT, 0644));
    if (log.status != QUORRA_OK) std::fprintf(stderr, "error: %s\n", log.error.c_str());
  }
  MPI_Finalize();
  return log.status;
}
