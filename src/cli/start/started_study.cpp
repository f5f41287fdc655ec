#include "cli/start/started_study.h"

#include <fmt/format.h>

#include <thread>

#include "api/client/access.h"
#include "cli/operate/definition.h"
#include "cli/operate/stopping.h"
#include "cli/operate/turn.h"
#include "cli/start/readers.h"
#include "cluster/roster/assignment.h"
#include "cluster/roster/commission.h"
#include "cluster/roster/gossip.h"
#include "launcher/ending.h"
#include "launcher/files/templates.h"
#include "platform/os/files.h"
#include "study/config/resumed_study.h"
#include "study/config/study_file.h"
#include "study/directory/names.h"
#include "study/directory/notes.h"
#include "study/directory/whereabouts.h"

namespace quorra::cli {
namespace {

namespace fs = std::filesystem;

constexpr char kWaitingLock[] = "waiting";
constexpr auto kLongestReading = 10min;
constexpr auto kReadersPatience = 60s;

// A batch job that was refused would lose its place in the queue. `quorra view` gives way, and the
// other readers end by themselves.
void await_reader(const study::StudyDirectory& directory) {
  cluster::Roster roster(directory, cluster::Roster::Changes::kInMemory);
  const auto is_read = [&] {
    roster.refresh();
    return roster.is_running(cluster::Roster::kRunLock) &&
           (roster.mode().reading || roster.mode().kind == cluster::ServerMode::Kind::kDown);
  };
  if (!is_read() || study::examine_origin(directory.path()) == study::Origin::kMaybeCopy) return;
  fmt::print(stderr, "Waiting for the command that is using the study to end.\n");
  const auto waiting = cluster::NodeLock::try_take(directory, roster.lock_file(kWaitingLock));
  const std::atomic<bool>& stop_requested = cluster::catch_stop_signals();
  const auto deadline = std::chrono::steady_clock::now() + kLongestReading;
  while (is_read() && !stop_requested && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(100ms);
  }
}

void check_none_is_lost(const fs::path& study_file, const fs::path& path,
                        Request::Command command) {
  if (is_there(path / study::Entry::kRoster)) return;  // it is damaged, which is said later
  study::check_no_study_is_missing(path);
  // An import, or a study in Python, writes its file in the directory, and then sends the runs.
  study::check_no_runs_are_missing(
      path, study_file, command == Request::Command::kRun || study::lies_in(study_file, path));
}

void give_back(const study::StudyDirectory& directory) try {
  cluster::Roster roster(directory);
  cluster::give_back_nodes(roster);
} catch (const UserError&) {
  // The next start does it.
}

// A study that had only lost its power is still wanted, so its hosts must be able to boot.
void end_reading(const study::StudyDirectory& directory, const cluster::ServerMode& own,
                 const std::optional<cluster::ServerMode>& cut_short) {
  cluster::Roster roster(directory);
  if (roster.mode().was_up) {
    stop_here(directory, own.host);
    roster.refresh();
    if (roster.mode().was_up)
      roster.set(cut_short.value_or(cluster::ServerMode{cluster::ServerMode::Kind::kUp}));
  } else {
    bring_down(directory, Jobs::kLeftAlone, own);
  }
  give_back(directory);
}

// The end of a start that nobody has heard of must not override another host's start.
void take_back_start(const study::StudyDirectory& directory, uint64_t last_stop) {
  const cluster::Roster roster(directory);
  const std::string key = cluster::Roster::kModeKey;
  if (roster.mode().kind != cluster::ServerMode::Kind::kDown || roster.map().version_of(key) == 0)
    return;
  const std::string stop = roster.map().items().at(key).text;
  cluster::Roster::forget(directory, [&](const std::string& each) { return each == key; });
  cluster::Roster(directory).map().merge({{key, last_stop, stop}});
}

// Its launcher goes on until this command has taken the lease.
bool is_stood_in_for(const cluster::Roster& roster) {
  const cluster::LeaseHolder holder = cluster::lease_holder(roster);
  return holder.stands_in && roster.is_running(cluster::stand_in_name(holder.host));
}

// A drained host has no supervisor to pass on that its `quorra run` has ended.
void sign_off_if_drained(const study::StudyDirectory& directory, cluster::Roster& roster,
                         const std::string& host) try {
  if (!cluster::active(roster, cluster::Role::kSupervisor, host).empty()) return;
  roster.set_runner(host, std::nullopt);
  cluster::gossip_once(directory, roster, cluster::Tell::kStatuses);
} catch (const UserError&) {
  // A full disk must not keep the servers from being stopped.
}

}  // namespace

bool is_running(const study::StudyDirectory& directory) try {
  api::ApiClient api(api::api_access(directory), 0ms);
  api.get("/v1/leader");
  // Otherwise it may be the lone coordinator of a host that has missed the stop.
  const cluster::Roster roster(directory, cluster::Roster::Changes::kInMemory);
  return roster.mode().kind != cluster::ServerMode::Kind::kDown ||
         api.get("/v1/status").at("serving") == true;
} catch (const api::ApiError&) {
  return false;
}

bool reader_should_give_way(const cluster::Roster& roster) {
  return roster.is_running(kWaitingLock);
}

StartedStudy::StartedStudy(const fs::path& study_file, const fs::path& path,
                           const HostOptions& host_options, Request::Command command)
    : study_file_(study_file),
      study_(study::read_study_to_start(study_file, path)),
      awaits_others_(host_options.ranks.has_value()),
      is_same_model_(host_options.is_same_model) {
  if (command == Request::Command::kRun && study_.runs.command.empty()) {
    throw UserError(
        fmt::format("{} has no runs.command, so there is nothing to launch.\n  Add one, or use "
                    "`quorra up` and start the runs yourself.",
                    study_file.string()));
  }
  if (command == Request::Command::kRun) launcher::check_placeholders(study_, path);
  study::Notes(path, study_file).check_can_be_kept();
  if (!study::StudyDirectory::holds_study(path)) {  // so that a refusal leaves no directory
    if (!host_options.allows_new) check_none_is_lost(study_file, path, command);
    model_.emplace(study_, path, host_options.is_same_model, command == Request::Command::kRun);
  }
  start(path, host_options, command);
}

StartedStudy::StartedStudy(const study::StudyDirectory& directory)
    : study_(study::read_study(directory)), awaits_others_(false) {
  // The roster remembers these, unless this is a backup that was restored on another machine.
  study_.server.host.clear();
  study_.server.base_port = 0;
  start(directory.path(), {}, Request::Command::kRead);
}

void StartedStudy::start(const fs::path& path, const HostOptions& host_options,
                         Request::Command command) {
  cluster::catch_stop_signals();
  take_turn(path, [&] { start_in_turn(path, host_options, command); });
}

void StartedStudy::start_in_turn(const fs::path& path, const HostOptions& host_options,
                                 Request::Command command) {
  supervisors_.reset();  // these three are left by a turn that was cut short
  run_lock_.reset();
  model_lock_.reset();
  began_ = std::chrono::system_clock::now();
  const bool begins = !study::StudyDirectory::holds_study(path);
  directory_ = open_or_create(path, study_, host_options);
  reading_ = command == Request::Command::kRead;
  if (command == Request::Command::kRun) study::check_linked_runs(*directory_);
  if (!reading_) await_reader(*directory_);
  cluster::HostConfig asked = asked_host_config(study_, host_options);
  if (asked.host.empty() && !reading_) asked.host = host_for_jobs(study_, *directory_);
  const HostStart start = prepare_start(*directory_, {command, asked, host_options.group});
  const Decision& decision = start.decision;
  host_config_ = start.host_config;
  hosts_at_first_ =
      start.roster.hosts_recorded_before(std::chrono::system_clock::time_point::max());
  if (reading_) {
    study_.runs.count = cluster::start_keys(start.roster).runs;
  } else {
    edit_.emplace(*directory_, study_file_, study_, start);
    if (!model_)  // only now, since the command may be that of another host's edit
      model_.emplace(study_, path, host_options.is_same_model, command == Request::Command::kRun);
  }
  Assignment assignment =
      assign_nodes(study_, host_options, command, start, edit_ && edit_->lowers_ranks());
  if (reading_ ? is_first_start(start.roster) : edit_->sets_start_keys())
    assignment.roster.set(cluster::StartKeys::of(study_));
  const bool stays_up = command == Request::Command::kUp;
  if (!is_stood_in_for(start.roster))
    cluster::stop_processes(start.roster, {cluster::kLauncherName});
  if (reading_ ? !decision.was_up : !stays_up) take_run_lock(start.roster);
  if (stays_up && model_->is_a_change())
    model_lock_ = cluster::NodeLock::try_take(*directory_, start.roster.lock_file(kModelLock));
  if (edit_ && edit_->has_heard_a_leader() && model_->is_a_change() && !is_same_model_)
    model_->settle(*directory_);

  // Nothing has been changed so far, and nothing is refused from here on.
  WriteGuard::check();
  // At once, since further allocations leave when they find that the study has ended.
  if (!reading_) launcher::clear_ending(directory_->path());
  commit_to_start(start);
  if (!reading_) {
    study::Notes(path, study_file_).record();
    const bool has_runs = !begins && study::has_noted_runs(path);
    study::note_reached(path, has_runs ? study::Reached::kSomeRuns : study::Reached::kNoRun);
  }
  cluster::Roster& roster = roster_.emplace(*directory_);
  if (run_lock_) roster.set_runner(host_config_.host, ProcessId::own());
  // A study that was cut short is launched again only by `quorra run`, and with its new file.
  if (command == Request::Command::kRun || (stays_up && decision.running.empty()))
    cluster::withdraw_commission(roster);
  if (decision.was_up && !new_host_) new_host_.emplace(*directory_, roster, host_config_.host);
  if (edit_) edit_->store(roster, assignment.roster, command == Request::Command::kRun);
  roster.store(assignment.roster);
  may_borrow_ = !reading_ && (!decision.was_up || decision.running.empty()) &&
                host_options.hosts.empty() && !awaits_others_;
  if (!decision.was_up) {
    using Kind = cluster::ServerMode::Kind;
    const cluster::ServerMode before = roster.mode();
    if (before.kind == Kind::kDown) last_stop_ = roster.map().version_of(cluster::Roster::kModeKey);
    if (decision.are_anothers) displaced_mode_ = before;
    found_host_running_ = decision.running.contains(host_config_.host);
    if (before.kind == Kind::kRun && cluster::may_be_stood_in_for(roster)) cut_short_ = before;
    own_mode_ = {stays_up ? Kind::kUp : Kind::kRun, host_config_.host, reading_,
                 reading_ && (before.kind == Kind::kUp || before.was_up || cut_short_)};
    roster.set(*own_mode_);
  } else if (!reading_ && (decision.running.empty() || decision.has_unseen_hosts)) {
    roster.set(roster.mode());  // anew, since this host may have missed a stop
  }
  supervisors_.emplace(*directory_, roster, std::move(assignment.host_configs),
                       host_options.remote_shell, run_lock_.get());
  if (command == Request::Command::kRun)
    roster.set_kept_hosts(ProcessId::own(), supervisors_->hosts());
  supervisors_->keep();
  // Or the next command could find nothing running, take the study for its own, and stop it.
  supervisors_->await_newborns();
  WriteGuard::check();
}

void StartedStudy::take_run_lock(const cluster::Roster& roster) {
  run_lock_ = cluster::NodeLock::try_take(*directory_, roster.lock_file(cluster::Roster::kRunLock));
  if (!run_lock_) {
    throw UserError(
        fmt::format("{} has just been taken by another `quorra run`.\n  Nothing was "
                    "started. Watch it with `quorra status`, or stop it first.",
                    directory_->path().string()));
  }
}

StartedStudy::~StartedStudy() {
  if (reading_ && own_mode_ && has_served_) {
    await_other_readers([this] { return reader_should_give_way(*roster_); });
  }
  supervisors_.reset();  // waits for any that a stop could not find yet
  if (directory_->is_replaced() || (run_lock_ && run_lock_->displaced())) return;
  try {
    // The jobs of a launcher that was killed are not a reader's to end: the next will adopt them.
    roster_->refresh();
    if (run_lock_ && !reading_ && !has_given_way_ && !is_stood_in_for(*roster_))
      stop_launching(*directory_, *roster_);
    if (run_lock_) sign_off_if_drained(*directory_, *roster_, host_config_.host);
    if (own_mode_) stop_own_servers();
    roster_->refresh();
    if (run_lock_ && roster_->mode().kind != cluster::ServerMode::Kind::kDown)
      roster_->set_runner(host_config_.host, std::nullopt);
  } catch (const UserError& error) {
    fmt::print(stderr, "warning: the servers may be left running: {}\n", error.what());
  }
}

// They are this command's only while the roster still says so.
void StartedStudy::stop_own_servers() {
  using Kind = cluster::ServerMode::Kind;
  cluster::Roster known(*directory_, cluster::Roster::Changes::kInMemory);
  const auto is_apart = [&](const auto& host) { return !known.is_shared_with(host); };
  const bool has_others = !cluster::hosts_apart(known).empty();
  const bool others_run =
      has_others &&
      std::ranges::any_of(cluster::gossip_once(*directory_, known).answering, is_apart);
  if (known.mode().supersedes(*own_mode_)) return roster_->store(known);
  // A host whose disk has gone back in time learns of the others only when they call it.
  if (!std::ranges::includes(hosts_at_first_, known.hosts_recorded_before(began_)))
    displaced_mode_ = {Kind::kUp};
  // Until it has seen the study serve, this host may have been cut off from another start.
  const bool may_have_missed_one =
      has_others && !has_served_ && !reading_ && !displaced_mode_ && last_stop_ > 0;
  if (may_have_missed_one && others_run) displaced_mode_ = {Kind::kUp};
  if (displaced_mode_ && known.mode().kind != Kind::kDown) {
    roster_->set(*displaced_mode_);
    cluster::gossip_once(*directory_, *roster_, cluster::Tell::kMode);
    if (!found_host_running_) stop_here(*directory_, host_config_.host);
  } else if (reading_) {
    end_reading(*directory_, *own_mode_, cut_short_);
  } else {
    bring_down(*directory_, Jobs::kEnded, own_mode_);
    if (may_have_missed_one && known.mode() == *own_mode_) take_back_start(*directory_, last_stop_);
  }
}

void StartedStudy::give_way_to(const std::string& host) {
  has_given_way_ = true;
  if (own_mode_ == roster_->mode())
    roster_->set(cluster::ServerMode{cluster::ServerMode::Kind::kRun, host});
  own_mode_.reset();
}

bool StartedStudy::wait_until_ready(std::chrono::seconds timeout) {
  if (!supervisors_->wait_until_ready(awaits_others_ ? std::nullopt : std::optional(timeout),
                                      [this] { borrow_from_absent_hosts(); })) {
    return false;
  }
  has_served_ = true;
  if (new_host_) new_host_->dismiss();
  if (reading_) return true;
  const bool launches = run_lock_ != nullptr;
  if (edit_->follow_missed_edits(*roster_, launches))
    model_.emplace(study_, directory_->path(), is_same_model_, launches);
  const bool is_edited = settle_edit(timeout);
  model_lock_.reset();
  displaced_mode_.reset();  // not before, or a file that is refused would stop the study
  return !is_edited || supervisors_->wait_until_ready(timeout);  // for the copies that it asks for
}

// After a refusal, it waits for the edit's new ranks to leave.
bool StartedStudy::settle_edit(std::chrono::seconds timeout) try {
  settle_model();
  return edit_->settle(*roster_, run_lock_ != nullptr);
} catch (const std::runtime_error&) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (cluster::start_keys(*roster_).server.ranks < study_.server.ranks &&
         !cluster::catch_stop_signals() &&
         std::ranges::count(roster_->specs(), cluster::NodeSpec::State::kLeaving,
                            &cluster::NodeSpec::state) > 0 &&
         std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(100ms);
    supervisors_->keep();
  }
  throw;
}

void StartedStudy::leave_up() {
  if (edit_) edit_->leave_waiting();
  own_mode_.reset();
  if (new_host_) new_host_->dismiss();
}

// They have had some seconds to boot, and take their nodes back whenever they do.
void StartedStudy::borrow_from_absent_hosts() try {
  if (!may_borrow_ || cluster::active(*roster_, cluster::Role::kSupervisor).size() < 2) return;
  take_turn(directory_->path(), [&] {
    cluster::Roster draft(*directory_, cluster::Roster::Changes::kInMemory);
    const std::set<std::string> answering = cluster::gossip_once(*directory_, draft).answering;
    const std::set<std::string> lenders = cluster::borrow_nodes(draft, host_config_, answering);
    if (lenders.empty()) return;
    check_room(*directory_, draft, study_, host_config_, 0);
    roster_->store(draft);
    fmt::print(stderr, "Running the nodes of {} here, until `quorra boot` is given there\n",
               fmt::join(lenders, ", "));
  });
} catch (const UserError& error) {
  fmt::print(stderr, "warning: this host cannot stand in for the others: {}\n", error.what());
}

void StartedStudy::settle_model() try { model_->settle(*directory_); } catch (const UserError&) {
  edit_->withdraw(*roster_);  // or the rest of the edit would be applied later
  throw;
}

std::unique_ptr<StartedStudy> start_if_stopped(const study::StudyDirectory& directory) {
  join_readers(directory);
  const auto deadline = std::chrono::steady_clock::now() + kReadersPatience;
  for (bool is_first = true; !is_running(directory); is_first = false) {
    try {
      auto started = std::make_unique<StartedStudy>(directory);
      if (started->wait_until_ready(kReadersPatience))
        return started->has_the_servers() ? std::move(started) : nullptr;
    } catch (const InUse&) {  // its servers are starting, stopping or choosing a leader
      if (std::chrono::steady_clock::now() > deadline) throw;
      if (is_first) fmt::print(stderr, "Waiting for the study's servers to answer.\n");
      std::this_thread::sleep_for(500ms);
    }
    if (cluster::catch_stop_signals()) throw UserError("interrupted.");
  }
  return nullptr;
}

}  // namespace quorra::cli
