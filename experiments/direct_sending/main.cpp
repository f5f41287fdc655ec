#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>

#include "platform/base/errors.h"
#include "synthetic/thread_group.h"
#include "trial.h"

namespace quorra::direct_sending {
namespace {

void in_child_process(const std::function<void()>& body) {
  if (fork() != 0) return;
  body();
  _exit(EXIT_SUCCESS);
}

std::string start_receiver(const Trial& trial, uint32_t server, Tally& tally) {
  int ends[2];
  QUORRA_CHECK(pipe(ends) == 0);
  in_child_process([&] {
    receive(trial, server, tally, [&](const std::string& address) {
      QUORRA_CHECK(write(ends[1], address.data(), address.size()) > 0);
    });
  });
  char address[64] = {};
  QUORRA_CHECK(read(ends[0], address, sizeof address - 1) > 0);
  return address;
}

void run_trial(Trial trial) {
  trial.layout.cut_into_shards(trial.servers);
  Tally& tally =
      *new (mmap(nullptr, sizeof(Tally), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0))
          Tally{};
  for (uint32_t server = 0; server < trial.servers; ++server) {
    trial.addresses.push_back(start_receiver(trial, server, tally));
  }
  const double began = synthetic::wall_clock();
  for (uint32_t run = 0; run < trial.runs; ++run) {
    in_child_process([&] {
      synthetic::run_as_threads(trial.solver_ranks,
                                [&](synthetic::Rank rank) { send(trial, run, rank, tally); });
    });
  }
  for (int status; wait(&status) > 0;) QUORRA_CHECK(status == 0);

  const double values =
      static_cast<double>(trial.layout.places[0].cells) * trial.layout.fields[0].steps * trial.runs;
  fmt::print(
      "for each run: {} connections, {} frames a step, {:.1f} MB of indices on the servers, "
      "{:.2f} CPU-s to attach\nfor each value: {:.2f} ns to send, {:.2f} ns to receive; {:.1f} s\n",
      tally.connections / trial.runs, tally.frames / trial.runs / trial.layout.fields[0].steps,
      1e-6 * static_cast<double>(tally.index_bytes) / trial.runs, tally.attach_cpu_s / trial.runs,
      1e9 * tally.send_cpu_s / values, 1e9 * tally.receive_cpu_s / values,
      synthetic::wall_clock() - began);
}

}  // namespace
}  // namespace quorra::direct_sending

int main(int argc, char** argv) {
  quorra::direct_sending::Trial trial;
  CLI::App app("Measures one way to get a solver's values to the server ranks.");
  app.add_flag("--direct", trial.direct, "Send from every rank, with no shuffle");
  app.add_flag("--scattered", trial.scattered, "Scatter the cell ids over the solver's ranks");
  app.add_option("--cells", trial.layout.places[0].cells);
  app.add_option("--steps", trial.layout.fields[0].steps);
  app.add_option("--runs", trial.runs, "All at once");
  app.add_option("--servers", trial.servers);
  app.add_option("--solver-ranks", trial.solver_ranks);
  CLI11_PARSE(app, argc, argv);
  quorra::direct_sending::run_trial(trial);
}
