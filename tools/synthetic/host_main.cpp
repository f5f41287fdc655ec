// Many synthetic runs in one process. Each rank is a thread, and each run has its own sockets.
// docs/evidence/benchmarks.md describes the record.
#include <fcntl.h>
#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <fstream>
#include <iostream>
#include <mutex>
#include <nlohmann/json.hpp>
#include <thread>

#include "synthetic/thread_group.h"

namespace quorra::synthetic {

namespace {

struct Plan {
  Scenario scenario;
  int ranks = 1;
  uint32_t runs = 0;
  uint32_t first_run = 0;
  uint32_t stride = 1;
  uint32_t concurrency = 1;
  uint32_t max_attempts = 5;
  double start_interval = 0;
  uint32_t burst = 0;
  double stop_after = 1e9;
  std::string record = "/dev/null";
  bool print_seconds = false;

  void add_options(CLI::App& app) {
    scenario.add_options(app);
    app.add_option("--ranks", ranks, "Of each run")->check(CLI::PositiveNumber);
    app.add_option("--runs", runs, "Play the ids below this; 0: one attempt at $QUORRA_RUN");
    app.add_option("--first-run", first_run);
    app.add_option("--stride", stride, "Play every so many ids, to share a study among hosts")
        ->check(CLI::PositiveNumber);
    app.add_option("--concurrency", concurrency, "The most runs at once, in this host");
    app.add_option("--max-attempts", max_attempts, "Give a run up after this many failures");
    app.add_option("--start-interval", start_interval, "The least seconds between starts");
    app.add_option("--burst", burst, "But start this many at once, to begin with");
    app.add_option("--stop-after", stop_after, "Start no more runs after this many seconds");
    app.add_option("--record", record, "Append one line of JSON to this file for each attempt");
    app.add_flag("--print-seconds", print_seconds, "Only say how long the first run would take");
  }
};

// getrusage() would include that of the process which started this one.
uint64_t peak_bytes() {
  std::ifstream status("/proc/self/status");
  for (std::string word; status >> word && word != "VmHWM:";) {
  }
  uint64_t kibibytes = 0;
  status >> kibibytes;
  return kibibytes * 1024;
}

class Host {
 public:
  Host(const Plan& plan, int record) : plan_(plan), record_(record) {}

  void play_launched_run() { given_up_ += attempt(launched_run()).status != QUORRA_OK; }

  void play_runs() {
    std::vector<std::jthread> slots;
    for (uint32_t i = 0; i < plan_.concurrency; ++i) {
      slots.emplace_back([this] {
        while (const std::optional<uint32_t> run = await_next_run()) given_up_ += !complete(*run);
      });
    }
  }

  nlohmann::json summary() const {
    const double cpu_s = static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
    return {{"given_up", given_up_.load()},
            {"solver_cpu_s", solver_cpu_s_.load()},
            {"client_cpu_s", cpu_s - solver_cpu_s_},
            {"peak_bytes", peak_bytes()}};
  }

  bool succeeded() const { return given_up_ == 0; }

 private:
  std::optional<uint32_t> await_next_run() {
    std::unique_lock lock(mutex_);
    const uint32_t run = next_run_;
    const double start = std::max(next_start_, wall_clock());
    if (run >= plan_.runs || start > began_ + plan_.stop_after) return std::nullopt;
    next_run_ += plan_.stride;
    if (++started_ >= plan_.burst) next_start_ = start + plan_.start_interval;
    lock.unlock();
    sleep_until(start);
    return run;
  }

  bool complete(uint32_t run) {
    for (uint32_t failures = 0; failures < plan_.max_attempts; ++failures) {
      const AttemptLog log = attempt(run);
      if (log.status == QUORRA_OK) return true;
      // The last attempt may not have been fenced yet.
      if (!log.poisoned) sleep_until(wall_clock() + 1 + failures);
    }
    return false;
  }

  AttemptLog attempt(uint32_t run) {
    quorra_options options = QUORRA_OPTIONS_INIT;
    options.run = run;
    std::vector<AttemptLog> logs(plan_.ranks);
    run_as_threads(plan_.ranks, [&](Rank rank) {
      rank.owns_process = plan_.runs == 0;
      logs[rank.group.rank] = play_attempt(plan_.scenario, options, rank);
    });
    AttemptLog log = std::move(logs.front());
    for (size_t rank = 1; rank < logs.size(); ++rank) log.merge(logs[rank]);
    if (!log.error.empty()) std::cerr << "error: " + log.error + "\n";
    log.append_to(record_);
    solver_cpu_s_ += log.solver_cpu_s;
    return log;
  }

  const Plan& plan_;
  const int record_;
  const double began_ = wall_clock();
  std::mutex mutex_;
  uint32_t started_ = 0;
  uint32_t next_run_ = plan_.first_run;
  // Hosts that share a study take turns to start.
  double next_start_ =
      began_ + plan_.start_interval * (plan_.first_run % plan_.stride) / plan_.stride;
  std::atomic<uint32_t> given_up_ = 0;
  std::atomic<double> solver_cpu_s_ = 0;
};

// Tens of thousands of threads and sockets are more than the usual defaults allow.
void make_room_for_many_runs() {
  rlimit files;
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, 1 << 20);
  pthread_setattr_default_np(&attributes);
  pthread_attr_destroy(&attributes);
}

}  // namespace
}  // namespace quorra::synthetic

int main(int argc, char** argv) {
  using namespace quorra::synthetic;
  CLI::App app("Sends many synthetic runs to the study in $QUORRA_DIR, and retries failed ones.");
  Plan plan;
  plan.add_options(app);
  CLI11_PARSE(app, argc, argv);
  if (plan.print_seconds) {
    std::cout << plan.scenario.seconds_of(plan.first_run) << std::endl;
    return EXIT_SUCCESS;
  }
  const int record = open(plan.record.c_str(), O_WRONLY | O_APPEND | O_CREAT, 0644);
  if (record < 0) return std::perror(plan.record.c_str()), EXIT_FAILURE;

  make_room_for_many_runs();
  Host host(plan, record);
  plan.runs == 0 ? host.play_launched_run() : host.play_runs();
  std::cout << host.summary() << std::endl;
  return host.succeeded() ? EXIT_SUCCESS : EXIT_FAILURE;
}
