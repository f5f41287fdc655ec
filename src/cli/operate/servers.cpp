#include "cli/operate/servers.h"

#include <fmt/format.h>

#include <iterator>
#include <sstream>
#include <thread>

#include "api/client/access.h"
#include "cli/report/status.h"
#include "cluster/roster/assignment.h"
#include "cluster/roster/gossip.h"
#include "launcher/node.h"
#include "study/config/study_file.h"
#include "study/directory/trust.h"

namespace quorra::cli {
namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;
using nlohmann::json;

constexpr auto kPoll = 100ms;
constexpr auto kQuietStart = 5s;           // a start that takes longer says what it is waiting for
constexpr auto kGraceForStragglers = 10s;  // after which a study that can serve counts as ready
constexpr auto kTimeoutWithFailure = 10s;
constexpr auto kWaitForOtherHosts = 30s;
constexpr auto kWaitForOwnSupervisor = 10s;

std::vector<cluster::NodeSpec> running_here(const cluster::Roster& roster,
                                            const std::string& host) {
  std::vector<cluster::NodeSpec> specs = roster.specs();
  std::erase_if(specs, [&](const cluster::NodeSpec& spec) {
    return (!host.empty() && spec.host_config.host != host) ||
           !cluster::local_pid(roster, spec.name);
  });
  return specs;
}

// On any machine.
bool is_running(const cluster::Roster& roster, const std::set<std::string>& answering) {
  return !answering.empty() ||
         std::ranges::any_of(roster.specs(), [&](const cluster::NodeSpec& spec) {
           return FileLock::holder(roster.lock_file(spec.name)).has_value();
         });
}

void check_not_in_use(const study::StudyDirectory& directory, const cluster::Roster& roster,
                      const cluster::HostConfig& here, const std::set<std::string>& answering) {
  const cluster::ServerMode mode = roster.mode();
  std::string where;
  if (const auto pid = FileLock::holder(roster.lock_file(cluster::Roster::kRunLock))) {
    where = fmt::format("process {}", *pid);
  } else if (mode.kind == cluster::ServerMode::Kind::kRun && mode.host != here.host &&
             answering.contains(mode.host) && !cluster::uses_this_directory(roster, mode.host)) {
    where = "on " + mode.host;
  } else {
    return;
  }
  throw UserError(
      fmt::format("{0} is in use by another `quorra run` ({1}).\n  Nothing was changed. Watch it "
                  "with `quorra status --dir {0}`, or stop it first.",
                  directory.path().string(), where));
}

std::vector<std::string> remote_command(const std::string& pattern, const std::string& host) {
  std::istringstream stream(pattern);
  std::vector<std::string> words(std::istream_iterator<std::string>(stream), {});
  for (std::string& word : words) {
    constexpr std::string_view kSlot = "{host}";
    if (const size_t at = word.find(kSlot); at != word.npos) word.replace(at, kSlot.size(), host);
  }
  return words;
}

std::vector<cluster::NodeSpec> nodes_of(const cluster::Roster& roster, const std::string& host) {
  std::vector<cluster::NodeSpec> specs = roster.specs();
  std::erase_if(specs, [&](const cluster::NodeSpec& spec) {
    return spec.host_config.host != host || spec.state == cluster::NodeSpec::State::kRetired;
  });
  return specs;
}

void stop_launching(const study::StudyDirectory& directory, const cluster::Roster& roster) {
  cluster::stop_processes(roster, {cluster::kLauncherName});
  try {
    launcher::end_orphaned_jobs(directory, study::read_study(directory));
  } catch (const std::exception& error) {
    fmt::print(stderr, "warning: solvers may be left running: {}\n", error.what());
  }
}

}  // namespace

FileLock lock_for_setup(const fs::path& path) {
  study::take_directory(path);
  return FileLock::take(path / "locks" / "setup");
}

void stop_here(const study::StudyDirectory& directory, const std::string& host) {
  if (directory.is_replaced()) return;  // its nodes stop by themselves, and these are another's
  cluster::Roster roster(directory);
  // A supervisor would restart its nodes, and they it, so it goes first and takes them along.
  for (std::vector<cluster::NodeSpec> left; !(left = running_here(roster, host)).empty();
       roster.refresh()) {
    std::vector<cluster::NodeSpec> first = left;
    std::erase_if(first, [](const cluster::NodeSpec& spec) {
      return spec.role != cluster::Role::kLauncher && spec.role != cluster::Role::kSupervisor;
    });
    cluster::stop_nodes(roster, first.empty() ? left : first);
  }
}

void take_charge_of(const study::StudyDirectory& directory, cluster::Roster& roster,
                    const std::string& host, std::set<std::string>& answering) {
  std::set<std::string> left_behind;
  for (const cluster::NodeSpec& spec : roster.specs()) {
    if (cluster::was_left_behind(directory, roster, spec.name))
      left_behind.insert(spec.host_config.host);
  }
  for (const std::string& each : left_behind) {
    stop_here(directory, each);
    answering.erase(each);
  }

  // A supervisor may be just ending, or about to take again a lock whose file was deleted.
  const std::string name = cluster::supervisor_name(host);
  const auto deadline = Clock::now() + kWaitForOwnSupervisor;
  while (!cluster::local_pid(roster, name) &&
         (answering.contains(host) || FileLock::holder(roster.lock_file(name)))) {
    if (Clock::now() > deadline) {
      throw UserError(fmt::format(
          "the study's host {} is running, but not on this machine or not from this directory.\n  "
          "Nothing was changed. Give the command where the study was started. To use it from other "
          "machines, stop it with `quorra down`, and start it with --host auto.",
          host));
    }
    std::this_thread::sleep_for(kPoll);
    answering = cluster::gossip_once(directory, roster).answering;
  }
}

std::set<std::string> bring_down(const study::StudyDirectory& directory) {
  cluster::Roster roster(directory);
  stop_launching(directory, roster);
  // Asked first, so that the order is newer than any start that they know of.
  const bool has_others = cluster::active(roster, cluster::Role::kSupervisor).size() > 1;
  const cluster::Replies before =
      has_others ? cluster::gossip_once(directory, roster) : cluster::Replies();
  try {
    roster.set(cluster::ServerMode{cluster::ServerMode::Kind::kDown});
  } catch (const UserError& error) {
    fmt::print(stderr, "warning: other hosts could not be told to stop: {}\n", error.what());
  }
  stop_here(directory);
  for (const auto deadline = Clock::now() + kWaitForOtherHosts;;
       std::this_thread::sleep_for(kPoll)) {
    const cluster::Replies now = cluster::gossip_once(directory, roster, cluster::Tell::kMode);
    std::set<std::string> left;
    bool stopping = false;  // a supervisor is silent while it stops its nodes
    for (const cluster::NodeSpec& spec : cluster::active(roster, cluster::Role::kSupervisor)) {
      const std::string& host = spec.host_config.host;
      const bool shares = cluster::uses_this_directory(roster, host);
      const bool runs =
          now.answering.contains(host) || FileLock::holder(roster.lock_file(spec.name));
      if (!runs && (shares || !now.silent.contains(host))) continue;
      left.insert(host);
      stopping |= runs || before.answering.contains(host);
    }
    if (!stopping || Clock::now() > deadline) return left;
  }
}

NewHostGuard::NewHostGuard(const study::StudyDirectory& directory, const cluster::Roster& roster,
                           std::string host)
    : directory_(directory),
      host_(std::move(host)),
      before_(roster.specs()),
      armed_(nodes_of(roster, host_).empty()) {}

NewHostGuard::~NewHostGuard() {
  try {
    if (!armed_ || directory_.is_replaced() || may_be_needed()) return;
    stop_here(directory_, host_);
    if (may_be_needed()) return;  // a server began just then
    cluster::Roster roster(directory_);
    for (cluster::NodeSpec spec : nodes_of(roster, host_)) {
      spec.state = cluster::NodeSpec::State::kRetired;
      roster.set(spec);
    }
    cluster::gossip_once(directory_, roster, cluster::Tell::kNodeSpecs);
  } catch (const std::exception& error) {
    fmt::print(stderr, "warning: {} is left in the study: {}\n", host_, error.what());
  }
}

bool NewHostGuard::may_be_needed() const {
  const cluster::Roster roster(directory_);
  return std::ranges::any_of(nodes_of(roster, host_), [&](const cluster::NodeSpec& spec) {
    return spec.role != cluster::Role::kSupervisor &&
           (std::ranges::count(before_, spec.name, &cluster::NodeSpec::name) > 0 ||
            !roster.node_status(spec.name).address.empty());
  });
}

Supervisors::Supervisors(const study::StudyDirectory& directory, cluster::Roster& roster,
                         std::vector<cluster::HostConfig> host_configs, std::string remote_shell)
    : directory_(directory),
      roster_(roster),
      host_configs_(std::move(host_configs)),
      remote_shell_(std::move(remote_shell)),
      restarter_(directory, roster),
      run_lock_(directory, roster.lock_file(cluster::Roster::kRunLock)) {}

void Supervisors::keep() {
  restarter_.reap();
  if (directory_.is_replaced()) {
    throw UserError(fmt::format("{} has been deleted or replaced, so the study has stopped.",
                                directory_.path().string()));
  }
  if (!run_lock_.keep()) {
    throw UserError(
        "the study's file locks/run was deleted, and another command has since taken it over.\n  "
        "Every acknowledged run is kept. Give the command again once that one has ended.");
  }
  roster_.refresh();
  if (roster_.mode().kind == cluster::ServerMode::Kind::kDown) {
    throw UserError("the study was stopped by `quorra down`.\n  Start it again to resume it.");
  }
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

bool Supervisors::wait_until_ready(std::optional<std::chrono::seconds> timeout) {
  const std::atomic<bool>& stop_requested = cluster::catch_stop_signals();
  StatusReader reader(directory_);
  const auto began = Clock::now();
  auto last_progress = began, last_not_serving = began;
  // A node that fails and restarts goes round the same few reasons, which is no progress.
  std::set<std::string> reasons_seen, reasons_said;
  for (; !stop_requested; std::this_thread::sleep_for(kPoll)) {
    keep();
    const json status = reader.read();
    const auto now = Clock::now();
    bool all_up = true, recovering = false;
    std::string failures;
    for (const json& node : status["nodes"]) {
      recovering |= node["state"] == "recovering";
      if (!is_mine(node)) continue;
      all_up &= is_working(node);
      if (is_working(node) || node["problem"] == "") continue;
      failures += fmt::format("\n  {}: {}", node["name"].get<std::string>(),
                              node["problem"].get<std::string>());
    }
    if (status["serving"] != true) last_not_serving = now;
    if (status["serving"] == true && all_up && status["fully_replicated"] == true) return true;

    const std::string wanted = status["waiting_for"];
    const std::string reason = (wanted.empty() ? "every node and copy" : wanted) + failures;
    if (now - last_not_serving > kGraceForStragglers) {
      fmt::print(stderr, "warning: the study is serving, but is still waiting for {}\n", reason);
      return true;
    }
    if (reasons_seen.insert(reason).second || recovering) last_progress = now;
    if (now - began > kQuietStart && reasons_said.insert(reason).second) {
      fmt::print(stderr, "Waiting for {}\n", reason);
    }
    if (timeout && status["serving"] != true &&
        now - last_progress > (failures.empty() ? *timeout : kTimeoutWithFailure)) {
      throw UserError(fmt::format("the study cannot serve. It needs {}\n  The logs are in {}.",
                                  reason, (directory_.path() / "logs").string()));
    }
  }
  return false;
}

StartedStudy::StartedStudy(const fs::path& study_file, const fs::path& path,
                           const HostOptions& host_options, cluster::ServerMode::Kind mode)
    : study_(study::read_study(study_file)), awaits_others_(host_options.ranks.has_value()) {
  if (mode == cluster::ServerMode::Kind::kRun && study_.runs.command.empty()) {
    throw UserError(
        fmt::format("{} has no runs.command, so there is nothing to launch.\n  Add one, or use "
                    "`quorra up` and start the runs yourself.",
                    study_file.string()));
  }
  start(path, host_options, mode);
}

StartedStudy::StartedStudy(const study::StudyDirectory& directory)
    : study_(study::read_study(directory)), awaits_others_(false) {
  // The roster remembers these, unless this is a copy that may be on another machine.
  study_.server.host.clear();
  study_.server.base_port = 0;
  start(directory.path(), {}, cluster::ServerMode::Kind::kRun);
}

void StartedStudy::start(const fs::path& path, const HostOptions& host_options,
                         cluster::ServerMode::Kind mode) {
  cluster::catch_stop_signals();
  const FileLock setup = lock_for_setup(path);
  directory_ = open_or_create(path, study_, host_options);
  cluster::Roster& roster = roster_.emplace(*directory_);
  std::set<std::string> answering = cluster::gossip_once(*directory_, roster).answering;
  host_config_ = host_config_here(roster, study_, host_options);
  check_not_in_use(*directory_, roster, host_config_, answering);
  take_charge_of(*directory_, roster, host_config_.host, answering);
  cluster::check_not_another_machine(roster, host_config_.host, {});
  prepare_data_dir(*directory_, host_config_);
  if (!host_options.group.empty()) study::open_to_group(path, host_options.group);

  // What a killed `quorra run` left behind is on its way down, so it is of no use.
  const bool was_up =
      roster.mode().kind == cluster::ServerMode::Kind::kUp && is_running(roster, answering);
  if (was_up && !host_options.host_config.host.empty() && !running_here(roster, {}).empty() &&
      running_here(roster, host_config_.host).empty()) {
    throw UserError(
        fmt::format("the study is up already, but not at {}.\n  Nothing was changed. Use `quorra "
                    "down` first to move it, or `quorra server` to add a host.",
                    host_config_.host));
  }
  cluster::stop_processes(roster, {cluster::kLauncherName});
  if (!was_up) {
    for (const cluster::NodeSpec& spec : running_here(roster, {}))
      answering.erase(spec.host_config.host);
    stop_here(*directory_);
  }
  if (mode == cluster::ServerMode::Kind::kRun) {
    run_lock_ = FileLock::take(roster.lock_file(cluster::Roster::kRunLock));
  }

  if (was_up) new_host_.emplace(*directory_, roster, host_config_.host);
  std::vector<cluster::HostConfig> host_configs =
      assign_nodes(*directory_, roster, study_, host_options, answering);
  if (!was_up) roster.set(cluster::ServerMode{mode, host_config_.host});
  supervisors_.emplace(*directory_, roster, std::move(host_configs), host_options.remote_shell);
  supervisors_->keep();
  stop_at_end_ = !was_up;
}

StartedStudy::~StartedStudy() {
  supervisors_.reset();  // waits for any that a stop could not find yet
  if (directory_->is_replaced()) return;
  if (run_lock_) stop_launching(*directory_, *roster_);
  if (stop_at_end_) bring_down(*directory_);
}

bool StartedStudy::wait_until_ready(std::chrono::seconds timeout) {
  if (!supervisors_->wait_until_ready(awaits_others_ ? std::nullopt : std::optional(timeout))) {
    return false;
  }
  if (new_host_) new_host_->dismiss();
  apply_changes();
  return true;
}

void StartedStudy::leave_up() {
  stop_at_end_ = false;
  if (new_host_) new_host_->dismiss();
}

// Only what the file has changed, so that what was set by command stands.
void StartedStudy::apply_changes() {
  api::ApiClient api(api::api_access(*directory_));
  const study::RunsSpec& runs = study_.runs;
  const protocol::Settings applied = roster_->applied_settings().value_or(protocol::Settings{});
  json changes = json::object();
  if (runs.count != applied.run_count) {
    const json now = api.post("/v1/settings", changes);
    changes["run_count"] = std::max(runs.count, now["run_count"].get<uint32_t>());
  }
  if (runs.concurrency != applied.concurrency) changes["concurrency"] = runs.concurrency;
  if (runs.max_attempts != applied.max_attempts) changes["max_attempts"] = runs.max_attempts;
  if (!changes.empty()) api.post("/v1/settings", changes);
  roster_->set_applied({runs.count, runs.concurrency, runs.max_attempts});

  for (const cluster::NodeSpec& spec : roster_->specs()) {
    if (spec.role != cluster::Role::kRank || spec.state != cluster::NodeSpec::State::kLeaving)
      continue;
    api.post("/v1/drain", {{"rank", spec.name}});
  }
}

}  // namespace quorra::cli
