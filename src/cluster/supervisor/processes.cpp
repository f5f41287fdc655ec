#include "cluster/supervisor/processes.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/eventfd.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "cluster/roster/commission.h"
#include "cluster/roster/node_lock.h"
#include "cluster/supervisor/last_words.h"
#include "platform/os/descriptor.h"
#include "platform/os/descriptor_limit.h"
#include "platform/os/files.h"
#include "platform/os/keepsake.h"
#include "platform/os/os_file.h"
#include "platform/os/process.h"
#include "study/directory/trust.h"

namespace quorra::cluster {
namespace {

using namespace std::literals;

constexpr auto kFirstPause = 100ms;
constexpr auto kLongestPause = 5s;
constexpr auto kSoundLife = 3s;  // a node that lived this long is restarted at once
constexpr int kFailuresToReport = 2;
// A launcher must end its jobs, and `quorra run` and a supervisor wait for it.
constexpr auto kGraceOfServers = 5s;
constexpr auto kGraceOfLauncher = 20s;
constexpr auto kGraceOfOverseers = 45s;
constexpr auto kTimeToPassAStopOn = 1s;

std::atomic<bool> stop_requested;
std::atomic<pid_t> stop_requester;  // 0 for the kernel
std::atomic<bool> shutting_down;
std::atomic<int> interrupts;
std::atomic<bool> defers_interrupt;

void request_stop(int number, siginfo_t* signal, void* /*context*/) {
  stop_requester = signal->si_pid;
  if (number == SIGTERM && signal->si_pid == 1) shutting_down = true;
  stop_requested = true;
  eventfd_write(stop_event(), 1);
  if (number == SIGINT && (++interrupts > 1 || !defers_interrupt)) std::signal(SIGINT, SIG_DFL);
}

// Returns the pid. Throws UserError.
int start_detached(const std::vector<std::string>& words, const std::filesystem::path& log,
                   const Descriptor& input) {
  make_folder(log.parent_path());
  // If the log cannot be opened the output is discarded, so that a full disk stops no node.
  const Descriptor output = open_log(log, 0644);
  try {
    return start_process({.command = words,
                          .environment = own_environment(),
                          .output = output.get(),
                          .input = input.get(),
                          .own_session = true});
  } catch (const std::system_error& error) {
    throw UserError(fmt::format("cannot start {}.", error.what()));
  }
}

// Each word ends with a zero byte. Empty if there is no such process.
std::string command_line_of(int pid) {
  return try_read_file(fmt::format("/proc/{}/cmdline", pid)).value_or("");
}

// The name in its command line, if the process is one of this user's nodes in this very directory.
std::optional<std::string> node_name_of(int pid, const std::filesystem::path& directory) try {
  constexpr auto kOption = "\0--name\0"sv;
  const std::string process = fmt::format("/proc/{}", pid);
  struct stat status;  // first, since a login node has thousands of other users' processes
  if (::stat(process.c_str(), &status) != 0 || status.st_uid != ::geteuid()) return std::nullopt;
  const std::string words = command_line_of(pid);
  const size_t option = words.rfind(kOption);
  if (option == words.npos || words.find("\0node\0"sv) > option ||
      !words.ends_with(fmt::format("\0--dir\0{}\0"sv, directory.string()))) {
    return std::nullopt;
  }
  // In a container, the same path may lead elsewhere.
  if (!is_same_file(process + "/root" + directory.string(), directory)) return std::nullopt;
  const std::string name = &words[option + kOption.size()];
  return name.starts_with(kKeeperPrefix) ? supervisor_name(name.substr(kKeeperPrefix.size()))
                                         : name;
} catch (const FileError& error) {
  if (may_pass(error.code())) throw;
  return std::nullopt;
}

// Those of this directory's nodes. It asks after every process of the machine.
std::vector<int> search_for_nodes(const Roster& roster) {
  std::vector<int> pids;
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    const int pid = std::atoi(entry.path().filename().c_str());
    if (pid > 0 && pid != ::getpid() && node_name_of(pid, roster.directory().path()))
      pids.push_back(pid);
  }
  return pids;
}

// By pid: those of `pids` that still are this directory's nodes, and those of `names` that only
// their locks show.
std::map<int, std::string> local_processes(const Roster& roster, const std::vector<int>& pids,
                                           const std::vector<std::string>& names) {
  std::map<int, std::string> found;
  for (const int pid : pids) {
    if (auto name = node_name_of(pid, roster.directory().path())) found[pid] = std::move(*name);
  }
  for (const std::string& name : names) {
    if (const std::optional<int> pid = local_pid(roster, name)) found[*pid] = name;
  }
  if (roster.directory().is_replaced()) found.clear();
  return found;
}

std::chrono::seconds grace_of(const Roster& roster, const std::string& name) {
  if (name == Roster::kRunLock || name.starts_with(supervisor_name("")) ||
      name.starts_with(kStandInPrefix)) {
    return kGraceOfOverseers;
  }
  if (const auto spec = roster.spec(name); spec && spec->role == Role::kRank) return kGraceOfRanks;
  return name == kLauncherName ? kGraceOfLauncher : kGraceOfServers;
}

// Unless another process has become that node.
void post_problem(Roster& roster, const std::string& name, const std::string& problem) {
  if (!roster.spec(name) || roster.is_running(name)) return;
  NodeStatus node_status = roster.node_status(name);
  node_status.problem = problem;
  roster.set(name, node_status);
}

}  // namespace

int stop_event() {
  static const int event = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
  return event;
}

const std::atomic<bool>& catch_stop_signals() {
  QUORRA_CHECK(stop_event() >= 0);  // made now, since a handler must not
  struct sigaction action = {}, before = {};
  action.sa_sigaction = request_stop;
  action.sa_flags = SA_SIGINFO | SA_RESTART;
  for (const int number : {SIGINT, SIGTERM, SIGHUP}) ::sigaction(number, &action, &before);
  if (before.sa_handler == SIG_IGN) std::signal(SIGHUP, SIG_IGN);  // under nohup
  return stop_requested;
}

bool machine_is_shutting_down() { return shutting_down; }

void defer_second_interrupt(bool defers) {
  defers_interrupt = defers;
  if (defers || interrupts == 0) return;
  std::signal(SIGINT, SIG_DFL);
  if (interrupts > 1) ::raise(SIGINT);
}

static bool may_be_a_job(pid_t sender) {
  if (sender == 0) return false;
  if (::kill(sender, 0) != 0) return errno == ESRCH;
  const auto environment = try_read_file(fmt::format("/proc/{}/environ", sender));
  return command_line_of(sender).empty() ||  // a zombie
         environment.value_or("").find("QUORRA_JOB=") != std::string::npos;
}

bool stop_may_be_a_jobs() {
  // If `quorra run` was told to stop as well, it passes that on in a moment.
  const auto deadline = std::chrono::steady_clock::now() + kTimeToPassAStopOn;
  for (; may_be_a_job(stop_requester); std::this_thread::sleep_for(20ms)) {
    if (std::chrono::steady_clock::now() > deadline) return true;
  }
  return false;
}

std::optional<int> local_pid(const Roster& roster, const std::string& name) {
  const int pid = NodeLock::holder(roster.lock_file(name)).value_or(0);
  if (pid == 0 || roster.directory().is_replaced()) return std::nullopt;
  // On a shared file system the pid may be another machine's.
  const bool named = command_line_of(pid).find('\0' + name + '\0') != std::string::npos;
  return named ? std::optional(pid) : std::nullopt;
}

bool was_left_behind(const study::StudyDirectory& directory, const Roster& roster,
                     const std::string& name) {
  constexpr auto kOption = "\0--dir\0"sv;
  const std::optional<int> pid = local_pid(roster, name);
  const std::string words = pid ? command_line_of(*pid) : "";
  const size_t option = words.find(kOption);
  if (option == words.npos) return false;
  return !is_same_file(&words[option + kOption.size()], directory.path());
}

std::set<std::string> local_nodes(const Roster& roster) {
  std::vector<std::string> names;
  for (const NodeSpec& spec : roster.specs()) names.push_back(spec.name);
  std::set<std::string> running;
  for (const auto& [pid, name] : local_processes(roster, search_for_nodes(roster), names))
    running.insert(name);
  return running;
}

static void stop_and_await(const Roster& roster, const std::map<int, std::string>& names_by_pid) {
  std::vector<std::pair<std::string, ProcessId>> stopping;
  for (const auto& [pid, name] : names_by_pid) {
    const std::optional<ProcessId> process = ProcessId::of(pid);
    if (!process) continue;
    ::kill(pid, SIGTERM);
    ::kill(pid, SIGCONT);
    stopping.emplace_back(name, *process);
  }
  const auto began = std::chrono::steady_clock::now();
  for (const auto& [name, process] : stopping) {
    while (!process.has_ended()) {
      if (std::chrono::steady_clock::now() - began > grace_of(roster, name))
        ::kill(process.pid, SIGKILL);
      std::this_thread::sleep_for(5ms);
    }
  }
}

static void stop_among(const Roster& roster, const std::vector<int>& pids,
                       const std::vector<std::string>& names) {
  std::map<int, std::string> found = local_processes(roster, pids, names);
  std::erase_if(found, [&](const auto& each) { return !std::ranges::count(names, each.second); });
  stop_and_await(roster, found);
}

void stop_processes(const Roster& roster, const std::vector<std::string>& names) {
  stop_among(roster, search_for_nodes(roster), names);
}

void stop_nodes(const Roster& roster, const std::vector<NodeSpec>& specs) {
  std::map<Role, std::vector<std::string>> names;
  for (const NodeSpec& spec : specs) names[spec.role].push_back(spec.name);
  const std::vector<int> pids = search_for_nodes(roster);
  for (const auto& [role, of_role] : names) stop_among(roster, pids, of_role);
}

Restarter::Restarter(const study::StudyDirectory& directory, const Roster& roster)
    : directory_(directory), roster_(roster) {
  own_program();
}

void Restarter::keep(const NodeSpec& spec, const std::vector<std::string>& remote_shell) {
  Child& child = children_[spec.name];
  if (child.pid || Clock::now() < child.next_start) return;
  if (roster_.is_running(spec.name)) {
    child.keepsake = Descriptor();
    if (!NodeLock::is_merely_damaged(roster_.lock_file(spec.name))) return;
  }
  if (spec.role == Role::kRank && !child.keepsake) child.keepsake = make_keepsake();

  std::vector<std::string> words = {own_program(), "node",  name_of(spec.role), "--name",
                                    spec.name,     "--dir", directory_.path()};
  if (!remote_shell.empty()) {
    if (const char* group = std::getenv(study::kGroupVariable)) {  // which ssh would not pass on
      words.insert(words.begin(), {"env", fmt::format("{}={}", study::kGroupVariable, group)});
    }
    const std::string line = "exec " + shell_line(words);
    words = remote_shell;
    words.push_back(line);
  }
  child.started = Clock::now();
  child.next_start = child.started + kLongestPause;  // stands only if it cannot be started
  child.log_start = end_of_log(directory_.log_file(spec.name));
  child.status_version = roster_.map().version_of(spec.name + Roster::kNodeStatusSuffix);
  try {
    child.pid = start_detached(words, directory_.log_file(spec.name), child.keepsake);
  } catch (const UserError& error) {
    Roster roster(directory_);
    post_problem(roster, spec.name, error.what());
    throw;
  }
}

// It has a roster of its own, since the caller's may be out of date, or another thread's.
void Restarter::note_failure(const std::string& name, Child& child, int wait_status) try {
  Roster roster(directory_);
  const NodeStatus last = roster.node_status(name);
  const bool had_started =
      Clock::now() - child.started > kSoundLife && !last.recovering &&
      roster.map().version_of(name + Roster::kNodeStatusSuffix) != child.status_version;
  child.failures = had_started ? 0 : child.failures + 1;
  if (child.failures < kFailuresToReport) return child.ending.clear();
  const std::string complaints = complaints_in(directory_.log_file(name), child.log_start);
  // With an exit code, and nothing else in its log, it has given the reason itself.
  if (WIFEXITED(wait_status) && !last.problem.empty() && last.problem != child.problem &&
      (complaints.empty() || complaints.find(last.problem) != std::string::npos))
    return;
  // The words stay the same, since a start that waits takes new ones for progress.
  const std::string ending = "it " + describe_exit(wait_status);
  if (std::exchange(child.ending, ending) != ending)
    child.problem = explain_ending(ending, complaints);
  post_problem(roster, name, child.problem);
} catch (const UserError&) {
  // The disk is full or failing, which the status says.
}

void Restarter::disown_all_but(const std::vector<NodeSpec>& specs) {
  for (auto& [name, child] : children_) {
    if (!is_among(name, specs)) child.keepsake = Descriptor();
  }
}

void Restarter::stop(const std::string& name) {
  if (const int pid = children_[name].pid) stop_and_await(roster_, {{pid, name}});
}

void Restarter::await_newborns() {
  reap();  // so that a supervisor which no longer answers need not wait for the file system
  for (const auto& [name, child] : children_) {
    while (child.pid && !roster_.is_running(name) &&
           Clock::now() - child.started < kGraceOfServers) {
      std::this_thread::sleep_for(5ms);
      reap();
    }
  }
}

std::vector<std::string> Restarter::reap() {
  std::vector<std::string> endings;
  for (auto& [name, child] : children_) {
    int status = 0;
    if (child.pid == 0 || ::waitpid(child.pid, &status, WNOHANG) == 0) continue;
    endings.push_back(name + " " + describe_exit(status));
    if (status == 0) {
      child.failures = 0;
    } else {
      note_failure(name, child, status);
    }
    const auto now = Clock::now();
    child.pid = 0;
    child.pause = now - child.started > kSoundLife
                      ? Clock::duration{}
                      : std::clamp<Clock::duration>(2 * child.pause, kFirstPause, kLongestPause);
    child.next_start = now + child.pause;
  }
  return endings;
}

}  // namespace quorra::cluster
