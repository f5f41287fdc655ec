#include "cli/operate/supervisors.h"

#include <fmt/format.h>

#include <iterator>
#include <map>
#include <set>
#include <sstream>
#include <thread>

#include "cli/report/status.h"

namespace quorra::cli {
namespace {

using Clock = std::chrono::steady_clock;
using nlohmann::json;

constexpr auto kPoll = 100ms;
constexpr auto kUsualStart = 2s;
constexpr auto kQuietStart = 5s;           // a start that takes longer says what it is waiting for
constexpr auto kGraceForStragglers = 10s;  // after which a study that can serve counts as ready
constexpr auto kTimeoutWithFailure = 10s;
constexpr auto kBetweenCalls = 8s;
constexpr size_t kMostRecoveries = 2;  // a rank that begins more often is getting nowhere

// One rank's reading of its disk, as a start sees it.
class Recovery {
 public:
  // Returns for how long it has read nothing.
  Clock::duration note(const json& node, Clock::time_point now) {
    const json bytes_read = node.value("bytes_read", json());
    const bool is_new = processes_.insert(node["pid"]).second;
    if (std::exchange(bytes_read_, bytes_read) != bytes_read || is_new) last_read_ = now;
    return now - last_read_;
  }
  bool goes_round() const { return processes_.size() > kMostRecoveries; }

 private:
  std::set<json> processes_;
  json bytes_read_;
  Clock::time_point last_read_;
};

bool tells_of_empty_ranks(const std::string& waiting_for) {
  return waiting_for.find("directories are empty") != std::string::npos ||
         waiting_for.find("missing or empty") != std::string::npos;
}

}  // namespace

std::vector<std::string> remote_command(const std::string& remote_shell, const std::string& host) {
  std::istringstream stream(remote_shell);
  std::vector<std::string> words(std::istream_iterator<std::string>(stream), {});
  for (std::string& word : words) {
    constexpr std::string_view kSlot = "{host}";
    if (const size_t at = word.find(kSlot); at != word.npos) word.replace(at, kSlot.size(), host);
  }
  return words;
}

Supervisors::Supervisors(const study::StudyDirectory& directory, cluster::Roster& roster,
                         std::vector<cluster::HostConfig> host_configs, std::string remote_shell,
                         const cluster::NodeLock* run_lock)
    : directory_(directory),
      roster_(roster),
      host_configs_(std::move(host_configs)),
      remote_shell_(std::move(remote_shell)),
      restarter_(directory, roster),
      run_lock_(run_lock) {}

std::vector<std::string> Supervisors::hosts() const {
  std::vector<std::string> names;
  for (const cluster::HostConfig& each : host_configs_) names.push_back(each.host);
  return names;
}

void Supervisors::keep() {
  if (directory_.is_replaced()) {
    throw UserError(fmt::format("{} has been deleted or replaced, so the study has stopped.",
                                directory_.path().string()));
  }
  if (run_lock_ && run_lock_->displaced()) {
    throw UserError(
        "this command lost its lock, locks/run, and another has since taken it over.\n  "
        "Every acknowledged run is kept. Give the command again once that one has ended.");
  }
  roster_.refresh();
  if (roster_.mode().kind == cluster::ServerMode::Kind::kDown) {
    throw UserError("the study was stopped by `quorra down`.\n  Start it again to resume it.");
  }
  restart();
}

void Supervisors::restart() {
  restarter_.reap();
  for (const cluster::HostConfig& host_config : host_configs_) {
    const std::optional<cluster::NodeSpec> spec =
        roster_.spec(cluster::supervisor_name(host_config.host));
    if (!spec || spec->state != cluster::NodeSpec::State::kActive) continue;
    const bool local = &host_config == &host_configs_.front();
    restarter_.keep(*spec, remote_command(local ? "" : remote_shell_, host_config.host));
  }
}

void Supervisors::wait_until_listening() {
  const std::string name = cluster::supervisor_name(host_configs_.front().host);
  const auto deadline = Clock::now() + kTimeoutWithFailure;
  for (keep(); cluster::local_pid(roster_, name) != roster_.node_status(name).pid; keep()) {
    if (Clock::now() > deadline) {
      throw UserError(fmt::format("{} did not start. {}\n  Its log is {}.", name,
                                  roster_.node_status(name).problem,
                                  directory_.log_file(name).string()));
    }
    std::this_thread::sleep_for(kPoll / 5);
  }
}

bool Supervisors::is_mine(const json& node) const {
  return node["role"] != cluster::name_of(cluster::Role::kLauncher) &&
         std::ranges::count(host_configs_, node["host"].get<std::string>(),
                            &cluster::HostConfig::host);
}

bool Supervisors::is_yet_to_drain(const json& node) const {
  const std::optional<cluster::NodeSpec> spec = roster_.spec(node["name"]);
  return spec && spec->state == cluster::NodeSpec::State::kLeaving && node["state"] == "up";
}

bool Supervisors::wait_until_ready(std::optional<std::chrono::seconds> timeout,
                                   std::function<void()> if_slow) {
  const std::atomic<bool>& stop_requested = cluster::catch_stop_signals();
  StatusReader reader(directory_);
  const auto began = Clock::now();
  auto last_progress = began, last_not_serving = began, last_call = began;
  // A node that fails and restarts goes round the same few reasons, which is no progress.
  std::set<std::string> reasons_seen, reasons_said;
  std::map<std::string, Recovery> recoveries;
  // A rank goes on reading its handoffs after it has joined, and the study may need them to serve.
  uint64_t most_handoffs = 0;
  // A single read may be slow, and news of another host is not asked for often.
  const Clock::duration hung_after =
      std::max<Clock::duration>(timeout.value_or(60s), 2 * kBetweenCalls);
  const auto pause = [&] { return Clock::now() - began < kUsualStart ? kPoll / 4 : kPoll; };
  for (; !stop_requested; std::this_thread::sleep_for(pause())) {
    keep();
    if (last_not_serving - last_call > kBetweenCalls) {  // their ranks may be recovering
      reader.call_other_hosts();
      last_call = Clock::now();
    }
    const json status = reader.read();
    const auto now = Clock::now();
    bool all_up = true, all_ranks_run = true, recovering = false;
    std::string failures, readers;
    uint64_t handoffs = 0;
    for (const json& node : status["nodes"]) {
      handoffs += node.value("handoffs", uint64_t{0});
      if (node["state"] == "recovering") {
        const std::string name = node["name"];
        const bool hung = recoveries[name].note(node, now) > hung_after;
        recovering |= !hung && !recoveries[name].goes_round();
        if (node["problem"] == "") {
          readers += fmt::format("\n  {} is reading its disk{}", name,
                                 hung ? ", which does not answer" : "");
        }
      }
      all_ranks_run &= node["role"] != cluster::name_of(cluster::Role::kRank) ||
                       (node.value("running", false) && node["state"] != "recovering");
      if (!is_mine(node)) continue;
      all_up &= is_working(node) && !is_yet_to_drain(node);
      if (is_working(node) || node["problem"] == "") continue;
      failures += fmt::format("\n  {}: {}", node["name"].get<std::string>(),
                              node["problem"].get<std::string>());
    }
    if (handoffs > most_handoffs) most_handoffs = handoffs, recovering = true;
    const bool serving = status["serving"] == true;
    if (!serving) last_not_serving = now;
    // Those of an edit come later, with the ledger's verdict. So does the end of any extra copies.
    if (serving && all_up && has_all_its_copies(status) &&
        (study::has_proposal(directory_.path()) ||
         status["replicas"] >= cluster::start_keys(roster_).server.replicas)) {
      if (const std::string weakness = status["weakness"]; !weakness.empty())
        fmt::print(stderr, "warning: a host's loss could stop the study: {}.\n", weakness);
      return true;
    }
    if (!serving && now - began > kQuietStart && if_slow) {
      std::exchange(if_slow, nullptr)();
      last_progress = Clock::now();
      continue;
    }

    const std::string wanted = status["waiting_for"];
    const std::string reason =
        (wanted.empty() ? "every node and copy" : wanted) + failures + readers;
    if (now - last_not_serving > kGraceForStragglers) {
      fmt::print(stderr, "warning: the study is serving, but is still waiting for {}\n", reason);
      return true;
    }
    if (reasons_seen.insert(reason).second || recovering) last_progress = now;
    if (now - began > kQuietStart && reasons_said.insert(reason).second) {
      fmt::print(stderr, "Waiting for {}\n", reason);
    }
    const bool has_failed = !failures.empty() || (roster_.mode().reading && all_ranks_run &&
                                                  tells_of_empty_ranks(wanted));
    if (timeout && !serving &&
        now - last_progress > (has_failed ? kTimeoutWithFailure : *timeout)) {
      throw UserError(fmt::format("the study cannot serve. It needs {}\n  The logs are in {}.",
                                  reason, (directory_.path() / study::Entry::kLogs).string()));
    }
  }
  return false;
}

}  // namespace quorra::cli
