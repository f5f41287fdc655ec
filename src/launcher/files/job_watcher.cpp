#include "launcher/files/job_watcher.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <optional>
#include <thread>

#include "launcher/activity.h"
#include "launcher/files/job_presence.h"
#include "launcher/files/job_tools.h"
#include "launcher/files/tripwires.h"
#include "study/directory/job_signals.h"

namespace quorra::launcher {
namespace {

constexpr char kWorkDir[] = ".";
constexpr timespec kTimeToSignalAll = {.tv_nsec = 200'000'000};
constexpr std::chrono::milliseconds kTimeForWriters{10'000}, kBetweenLooksAtWriters{50};
constexpr int kCannotRun = 127;  // as from a shell

int checked(int result) {
  if (result < 0) throw std::system_error(errno, std::generic_category());
  return result;
}

// Not start_process(), which would close the descriptors that MPI has given to a rank.
pid_t fork_dependant() {
  const pid_t parent = ::getpid(), child = checked(::fork());
  if (child == 0 && (::prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || ::getppid() != parent)) ::_exit(1);
  return child;
}

pid_t start(char** command, const sigset_t& blocked) {
  if (const pid_t child = fork_dependant()) return child;
  ::sigprocmask(SIG_SETMASK, &blocked, nullptr);
  ::execvp(command[0], command);
  fmt::print(
      stderr,
      "quorra: cannot run the solver {}: {}.\n  Check runs.command, and a script's #! line.\n",
      command[0], error_text());
  ::_exit(kCannotRun);
}

// Passes on each signal that it reads, unless it gets the same itself. That one was sent to the
// whole job, and many programs take a second as an order to stop without saving.
pid_t start_relay(int numbers) {
  if (const pid_t child = fork_dependant()) return child;
  pid_t command = 0;  // it comes first
  if (::read(numbers, &command, sizeof command) <= 0) ::_exit(1);
  for (int number = 0; ::read(numbers, &number, sizeof number) > 0;) {
    sigset_t same;
    sigemptyset(&same);
    sigaddset(&same, number);
    if (::sigtimedwait(&same, nullptr, &kTimeToSignalAll) < 0) ::kill(command, number);
  }
  ::_exit(0);
}

// It stays a zombie, so that the relay cannot signal another process of that id.
bool has_ended(pid_t child) {
  while (true) {
    siginfo_t info = {};
    checked(::waitid(P_ALL, 0, &info, WEXITED | WNOHANG | WNOWAIT));
    if (info.si_pid == 0 || info.si_pid == child) return info.si_pid == child;
    ::waitpid(info.si_pid, nullptr, 0);  // an orphan of the job's, or the relay
  }
}

bool has_children() {
  pid_t ended = 0;
  while ((ended = ::waitpid(-1, nullptr, WNOHANG)) > 0) continue;
  return ended == 0;
}

void add_descendants(pid_t pid, std::vector<pid_t>& found) {
  std::ifstream children(fmt::format("/proc/{0}/task/{0}/children", pid));
  for (pid_t child = 0; children >> child;) {
    found.push_back(child);
    add_descendants(child, found);
  }
}

// Such as a `tee`. Returns the files that they still have open for writing.
std::vector<uint64_t> wait_for_writers() {
  for (auto left = kTimeForWriters;; left -= kBetweenLooksAtWriters) {
    std::vector<pid_t> leftovers;
    add_descendants(::getpid(), leftovers);
    std::vector<uint64_t> outputs =
        activity_of_processes(leftovers, "/proc/self/fd/1").open_outputs;
    if (outputs.empty() || left.count() == 0) return outputs;
    std::this_thread::sleep_for(kBetweenLooksAtWriters);
  }
}

// A signal to stop is marked before it is taken, so bindings/python/quorra/feed/ending.py always
// finds one or the other. Slurm, LSF and Grid Engine warn of a time limit by the last two.
sigset_t note_waiting_signals() {
  sigset_t waiting;
  ::sigpending(&waiting);
  for (const int number : {SIGTERM, SIGINT, SIGHUP, SIGQUIT, SIGXCPU, SIGUSR1, SIGUSR2}) {
    if (sigismember(&waiting, number)) std::ofstream(".quorra-told-to-stop").close();
  }
  return waiting;
}

// Returns its wait status.
int run_watched(char** command) {
  sigset_t all, blocked;
  sigfillset(&all);
  ::sigprocmask(SIG_SETMASK, &all, &blocked);
  std::signal(SIGCHLD, SIG_DFL);
  ::prctl(PR_SET_CHILD_SUBREAPER, 1);  // so that none of the job's processes leaves it unseen
  ::setenv(study::kWatcherVariable, std::to_string(::getpid()).c_str(), 1);
  for (const char* name : kLoaderVariables) {
    if (const char* const value = std::getenv(for_the_solver(name).c_str()))
      ::setenv(name, value, 1);
  }
  const char* const token = std::getenv("QUORRA_CLAIM");
  const uint32_t claim = std::stoul(token ? token : "0");
  const Presence presence;
  prepare_for_dead_ends(kWorkDir, claim);
  const std::filesystem::path mark = begin_command();
  std::optional<Tripwires> tripwires;
  try {
    tripwires.emplace(kWorkDir, claim);
  } catch (const std::runtime_error& error) {  // finish refuses the run, if it needed them
    fmt::print(stderr, "quorra: {}\n", error.what());
  }
  std::array<int, 2> numbers = {};
  checked(::pipe2(numbers.data(), O_CLOEXEC));
  const pid_t relay = start_relay(numbers[0]);
  const pid_t child = start(command, blocked);
  std::ignore = ::write(numbers[1], &child, sizeof child);
  std::array<pollfd, 3> news = {{{checked(::signalfd(-1, &all, SFD_CLOEXEC)), POLLIN},
                                 {tripwires ? tripwires->listings() : -1, POLLIN},
                                 {tripwires ? tripwires->questions() : -1, POLLIN}}};
  bool was_told_to_end = false;
  while (!has_ended(child)) {
    ::poll(news.data(), news.size(), tripwires ? tripwires->patience() : -1);
    if (tripwires) tripwires->attend(has_ended(child));
    sigset_t waiting = note_waiting_signals();
    if (tripwires) sigdelset(&waiting, Tripwires::signal());
    const timespec at_once = {};
    const int number = ::sigtimedwait(&waiting, nullptr, &at_once);
    if (number > 0 && number != SIGCHLD) std::ignore = ::write(numbers[1], &number, sizeof number);
    was_told_to_end |= number == SIGTERM;
  }
  if (::waitpid(relay, nullptr, WNOHANG) == 0) {
    ::kill(relay, SIGKILL);
    ::waitpid(relay, nullptr, 0);
  }
  int status = 0;
  checked(::waitpid(child, &status, 0));
  const bool may_wait = std::getenv(kQueuedVariable) && !was_told_to_end;
  if (has_children()) note_leftovers(mark, may_wait ? wait_for_writers() : std::vector<uint64_t>());
  if (!has_children()) presence.end();
  if (!was_told_to_end && !is_by_a_signal(status)) ::unlink(mark.c_str());
  return status;
}

}  // namespace

int watch_job(char** command) try {
  const int status = run_watched(command);
  if (WIFEXITED(status)) return WEXITSTATUS(status);
  const int number = WTERMSIG(status);
  ::prctl(PR_SET_DUMPABLE, 0);  // its core would replace the solver's
  std::signal(number, SIG_DFL);
  sigset_t others;
  sigfillset(&others);
  sigdelset(&others, number);
  ::sigprocmask(SIG_SETMASK, &others, nullptr);
  ::raise(number);
  return 128 + number;
} catch (const std::exception& error) {  // the command dies with it
  fmt::print(stderr, "quorra: the job was ended, since it could not be watched: {}\n",
             error.what());
  return 1;
}

}  // namespace quorra::launcher
