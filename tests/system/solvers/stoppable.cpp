// One of the solvers of test_cut_runs.py, which says what its arguments are.
#include <csignal>
#include <quorra/quorra.hpp>

static volatile sig_atomic_t told = 0;

int main(int, char** argv) try {
  const std::string way = argv[1];
  const int last = std::stoi(argv[2]), by_time = std::stoi(argv[3]);
  const int declares = std::stoi(argv[4]), stops = std::stoi(argv[5]);
  std::signal(SIGUSR1, [](int) { told = 1; });
  quorra::Run run({0});
  try {
    for (int send = 0;; ++send) {
      if (send == declares) run.ends_at("depth", last);
      if (send == stops && way == "error") throw std::domain_error("diverged");
      if (send == stops && way == "exit") std::exit(0);
      if (send == stops && way == "signal") std::raise(SIGUSR1);
      if (told || (send == stops && way == "clock") || send / 2 > last) break;
      const char* const field = send % 2 ? "speed" : "depth";
      const std::vector values = {send + 1.0};
      by_time ? run.send_at(field, send / 2, values) : run.send(field, send / 2, values);
    }
  } catch (const std::domain_error&) {
  }
  run.finish();
} catch (const quorra::Error&) {
}
