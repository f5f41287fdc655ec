#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "cli/command.h"
#include "cli/operate/definition.h"
#include "cli/operate/original.h"
#include "cluster/roster/node_lock.h"
#include "cluster/supervisor/processes.h"
#include "launcher/node.h"
#include "launcher/peers.h"
#include "study/config/study_file.h"

namespace quorra::cli {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using Clock = launcher::LauncherClock;
using Outcome = launcher::Ending::Outcome;

constexpr auto kPoll = 100ms;
constexpr auto kPauseAfterCrash = 500ms;
constexpr char kChildFlag[] = "--as-child";

struct Options {
  std::shared_ptr<const std::string> directory;
  std::string host;
  int patience_s = 600;
  bool as_child = false;
};

constexpr std::chrono::seconds kTimeForRunToStart = 10s;

enum class Found : uint8_t { kRunning, kEnded, kNothing };

// The queue may grant this allocation before that of `quorra run`, or between two of those. So an
// ending is believed only after `doubt`: a `quorra run` that is just starting will remove it.
Found wait_for_study(const fs::path& path, const std::string& allocation,
                     std::chrono::seconds patience, std::chrono::seconds doubt) {
  const std::atomic<bool>& stop = cluster::catch_stop_signals();
  launcher::Peers peers(path, allocation, patience);
  std::optional<Clock::time_point> first_heard;
  for (const auto began = Clock::now(); !stop && Clock::now() - began < patience;
       std::this_thread::sleep_for(kPoll)) {
    if (!peers.read(Clock::now())) continue;
    const std::optional<launcher::Ending> ending = launcher::read_ending(path);
    if (ending && ending->outcome != Outcome::kOutOfTime && Clock::now() - began >= doubt)
      return Found::kEnded;
    if (peers.first_has_left()) continue;
    // A launcher that was killed has left its post behind, so wait for a newer one.
    const auto now = Clock::now();
    const auto heard = now - peers.silence_of_first(now);
    if (heard != first_heard.value_or(heard)) return Found::kRunning;
    first_heard = heard;
  }
  return Found::kNothing;
}

void check_packs(const study::Study& study, const launcher::Allocation& allocation) {
  if (study.runs.scheduler != study::SchedulerKind::kPacked) {
    throw UserError(
        "this study does not pack its runs into allocations.\n  Set runs.scheduler = \"packed\", "
        "and start it again.");
  }
  const study::PackedSpec& packed = study.runs.packed;
  uint32_t ranks = 0;
  for (const launcher::NodeCores& node : allocation.nodes)
    ranks += node.cores / packed.cores_per_rank;
  if (ranks < packed.ranks) {
    throw UserError(
        fmt::format("the allocation has room for {} ranks, and a run needs {}.\n  Ask "
                    "for a larger one, or lower runs.packed.ranks.",
                    ranks, packed.ranks));
  }
}

int launch(const Options& options) {
  const std::atomic<bool>& stop = cluster::catch_stop_signals();
  spdlog::set_pattern("%Y-%m-%d %H:%M:%S.%e %L %v");
  launcher::Site site = {options.host, "0.0.0.0", launcher::present_allocation(),
                         cluster::stop_may_be_a_jobs};
  if (site.host.empty()) site.host = site.allocation.this_node;
  const std::string& name = site.allocation.name;
  const std::chrono::seconds patience(options.patience_s);
  Found found = Found::kNothing;
  std::chrono::seconds doubt = std::min(patience / 2, kTimeForRunToStart);
  while ((found = wait_for_study(*options.directory, name, patience, std::exchange(doubt, 0s))) ==
         Found::kRunning) {
    const study::StudyDirectory directory = open_original(*options.directory);
    if (study::has_proposal(directory.path())) {  // the ledger is about to have another study
      std::this_thread::sleep_for(200ms);
      continue;
    }
    const study::Study study = study_to_launch(directory);
    check_packs(study, site.allocation);
    const auto lock =
        cluster::NodeLock::try_take(directory, directory.path() / study::Entry::kLocks / name,
                                    [] { ::kill(::getpid(), SIGTERM); });
    if (!lock) {
      throw UserError(
          fmt::format("{} has a launcher already.\n  Give the command once in each job "
                      "script, without srun or mpirun.",
                      name));
    }
    const auto ending = launcher::run_further_launcher(directory, study, site, patience, stop);
    if (!ending) continue;
    if (ending->outcome == Outcome::kBroken) throw UserError(ending->message);
    fmt::print("{}\n", ending->message);
    return 0;
  }
  if (stop) return Command::kInterrupted;
  if (found == Found::kEnded) {
    fmt::print("The study has ended, so this allocation is not needed.\n");
    return 0;
  }
  throw UserError(
      fmt::format("no `quorra run` has been running in {} for {} s.\n  Start that "
                  "first, or raise --patience.",
                  *options.directory, options.patience_s));
}

// The batch job would end with its launcher, and take the runs along. So the launcher is a child,
// and if it crashes another adopts its jobs.
int keep_a_launcher(const Options& options) {
  const std::atomic<bool>& stop = cluster::catch_stop_signals();
  const ProcessSpec spec = {
      .command = {own_program(), "launch", kChildFlag, "--dir", *options.directory, "--host",
                  options.host, "--patience", std::to_string(options.patience_s)},
      .environment = own_environment(),
      .output = STDOUT_FILENO,
      .own_session = true,
      .dies_with_parent = true};
  for (; !stop; std::this_thread::sleep_for(kPauseAfterCrash)) {
    const pid_t child = start_process(spec);
    int status = 0;
    for (; ::waitpid(child, &status, WNOHANG) == 0; std::this_thread::sleep_for(kPoll)) {
      if (stop) ::kill(child, SIGTERM);
    }
    if (WIFEXITED(status)) return WEXITSTATUS(status);
    fmt::print(stderr, "warning: the launcher {}.\n", describe_exit(status));
  }
  return Command::kInterrupted;
}

Command::Action define_launch(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  options->directory = add_directory_option(app);
  app.add_option("--host", options->host,
                 "This machine's name or address, if solvers cannot reach it by its node's name");
  app.add_option("--patience", options->patience_s,
                 "Give up if no `quorra run` has been running the study for this many seconds")
      ->check(CLI::Range(5, 1'000'000'000))
      ->capture_default_str();
  app.add_flag(kChildFlag, options->as_child)->group("");
  return [=] { return options->as_child ? launch(*options) : keep_a_launcher(*options); };
}

const Command kLaunch("launch", "Give this batch job's cores to a study that is running",
                      define_launch);

}  // namespace
}  // namespace quorra::cli
