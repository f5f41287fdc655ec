#include "platform/os/process.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <sstream>
#include <system_error>
#include <thread>

#include "platform/os/descriptor.h"
#include "platform/os/descriptor_limit.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"
#include "platform/os/signals_blocked.h"

namespace quorra::inline platform {
namespace {

constexpr int kLentDescriptor = STDERR_FILENO + 1;
constexpr int kFirstFreeDescriptor = kLentDescriptor + 1;

// The paths that `program` may stand for, in the order in which a shell tries them.
std::vector<std::string> candidates_for(const std::string& program) {
  if (program.empty() || program.find('/') != program.npos) return {program};
  const char* path = std::getenv("PATH");
  std::istringstream folders(std::string(path ? path : "/usr/bin:/bin") + ':');
  std::vector<std::string> candidates;
  for (std::string folder; std::getline(folders, folder, ':');) {
    candidates.push_back(std::filesystem::path(folder.empty() ? "." : folder) / program);
  }
  return candidates;
}

// As exec takes them. Valid for as long as `strings` is.
std::vector<char*> pointers_to(const std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  for (const std::string& text : strings) pointers.push_back(const_cast<char*>(text.c_str()));
  pointers.push_back(nullptr);
  return pointers;
}

void reap(pid_t child) { TEMP_FAILURE_RETRY(::waitpid(child, nullptr, 0)); }

// From here to `become`, the functions run between vfork and exec, in our memory. They may not
// allocate, lock, or change anything but their own variables.

// If the kernel refuses the filter, the program can preallocate after all.
void forbid_preallocation() {
  sock_filter rules[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_fallocate, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EOPNOTSUPP),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
  };
  const sock_fprog filter{std::size(rules), rules};
  ::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  ::prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter);
}

void reset_signals(bool even_ignored) {
  for (int number = 1; number < NSIG; ++number) {
    if (std::signal(number, SIG_DFL) == SIG_IGN && !even_ignored) std::signal(number, SIG_IGN);
  }
  sigset_t none;
  ::sigemptyset(&none);
  ::sigprocmask(SIG_SETMASK, &none, nullptr);
}

// Leaves open only the three standard streams, `lent` and `report`, which get the next numbers. Any
// argument may have a standard stream's number, if our own was closed.
bool arrange_descriptors(int input, int output, int lent, int& report) {
  for (int* low : {&input, &lent, &report}) {
    if (*low >= 0 && *low < kFirstFreeDescriptor)
      *low = ::fcntl(*low, F_DUPFD_CLOEXEC, kFirstFreeDescriptor);
  }
  const auto place = [](int from, int to) {
    return ::dup2(from, to) == to && ::fcntl(to, F_SETFD, 0) == 0;
  };
  if (output >= 0 && !(place(output, STDOUT_FILENO) && place(output, STDERR_FILENO))) return false;
  ::close(STDIN_FILENO);
  if (::open("/dev/null", O_RDWR) != STDIN_FILENO) return false;
  if (output < 0 && !(place(STDIN_FILENO, STDOUT_FILENO) && place(STDIN_FILENO, STDERR_FILENO))) {
    return false;
  }
  if (input >= 0 && !place(input, STDIN_FILENO)) return false;
  ::close(kLentDescriptor);
  if (lent >= 0 && !place(lent, kLentDescriptor)) return false;
  if (report != kFirstFreeDescriptor) report = ::dup3(report, kFirstFreeDescriptor, O_CLOEXEC);
  ::closefrom(kFirstFreeDescriptor + 1);
  return true;
}

// Returns why none would run. Unlike execvp, it does not hand a file of unknown format to a shell.
int execute(const std::vector<std::string>& candidates, char** words, char** variables) {
  bool denied = false;
  for (const std::string& candidate : candidates) {
    ::execve(candidate.c_str(), words, variables);
    denied |= errno == EACCES;
    if (errno != EACCES && errno != ENOENT && errno != ENOTDIR && errno != ESTALE) return errno;
  }
  return denied ? EACCES : errno;
}

// If it cannot become the program, it writes the error to `report`.
[[noreturn]] void become(const ProcessSpec& spec, const std::vector<std::string>& candidates,
                         char** words, char** variables, const char* work_dir, pid_t parent,
                         int report) {
  if (spec.dies_with_parent) {
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (::getppid() != parent) ::_exit(1);
  }
  if (spec.own_session) ::setsid();
  if (spec.forbid_preallocation) forbid_preallocation();
  if (spec.timer_slack.count() > 0) ::prctl(PR_SET_TIMERSLACK, spec.timer_slack.count());
  reset_signals(spec.default_signals);
  const bool ready = (!*work_dir || ::chdir(work_dir) == 0) &&
                     arrange_descriptors(spec.input, spec.output, spec.lent_folder, report);
  const int error = ready ? execute(candidates, words, variables) : errno;
  std::ignore = ::write(report, &error, sizeof error);
  ::_exit(127);
}

// Returns the pid, or sets errno and returns -1. posix_spawn would not do, because it can neither
// tie a child's life to its parent's nor filter its system calls. fork takes longer the more memory
// we have.
pid_t try_to_start(const ProcessSpec& spec) {
  std::vector<std::string> settings;
  for (const auto& [name, value] : spec.environment) settings.push_back(name + '=' + value);
  std::vector<char*> words = pointers_to(spec.command), variables = pointers_to(settings);
  const std::vector<std::string> candidates = candidates_for(spec.command.front());
  const std::filesystem::path work_dir = reach(spec.work_dir);

  int ends[2];
  if (::pipe2(ends, O_CLOEXEC) != 0) return -1;
  const Descriptor reports(ends[0]);
  const pid_t parent = ::getpid();
  pid_t child = -1;
  {
    const Descriptor report(ends[1]);
    const SignalsBlocked blocked;  // so that none of our handlers runs in the child
    child = ::vfork();
    if (child == 0)
      become(spec, candidates, words.data(), variables.data(), work_dir.c_str(), parent,
             report.get());
  }
  int error = 0;
  if (child < 0 || TEMP_FAILURE_RETRY(::read(reports.get(), &error, sizeof error)) <= 0) {
    return child;  // a successful exec closes the pipe
  }
  reap(child);
  errno = error;
  return -1;
}

}  // namespace

Environment own_environment() {
  Environment environment;
  for (char** entry = environ; *entry; ++entry) {
    if (const char* equals = std::strchr(*entry, '=')) {
      environment.emplace(std::string(*entry, equals - *entry), equals + 1);
    }
  }
  return environment;
}

bool is_executable(const std::filesystem::path& file) {
  std::error_code ignored;
  return std::filesystem::is_regular_file(reach(file), ignored) &&
         ::access(reach(file).c_str(), X_OK) == 0;
}

const std::filesystem::path& own_program() {
  // A bundle's script runs the dynamic loader as a program, which is then all that the kernel knows
  // of. The script passes its own path as our name.
  static const std::filesystem::path path = ::getauxval(AT_BASE) == 0
                                                ? std::filesystem::path(program_invocation_name)
                                                : std::filesystem::read_symlink("/proc/self/exe");
  return path;
}

std::filesystem::path installed(const std::filesystem::path& path) {
  const std::filesystem::path prefix = own_program().parent_path().parent_path();
  struct stat folder, bin, entry;
  if (::stat(prefix.c_str(), &folder) || ::stat(own_program().parent_path().c_str(), &bin) ||
      ::lstat((prefix / *path.begin()).c_str(), &entry) || ::access((prefix / path).c_str(), F_OK))
    return {};
  const uid_t trusted[] = {0, ::geteuid(), folder.st_uid, bin.st_uid};
  return !(folder.st_mode & S_ISVTX) || std::ranges::count(trusted, entry.st_uid) ? prefix / path
                                                                                  : "";
}

std::filesystem::path find_program(const std::string& program) {
  for (const std::string& candidate : candidates_for(program)) {
    if (is_executable(candidate)) return candidate;
  }
  return {};
}

bool on_search_path(const std::string& program) {
  return program.find('/') == program.npos &&
         std::ranges::any_of(candidates_for(program), [](const std::string& candidate) {
           return candidate.starts_with('/') && is_executable(candidate);
         });
}

pid_t start_process(const ProcessSpec& spec) {
  pid_t pid = -1;
  if (!open_patiently([&] { return (pid = try_to_start(spec)) > 0; })) {
    throw std::system_error(errno, std::generic_category(), spec.command.front());
  }
  return pid;
}

std::string shell_line(const std::vector<std::string>& words) {
  std::string line;
  for (const std::string& word : words) {
    line += line.empty() ? "'" : " '";
    for (const char c : word) line += c == '\'' ? "'\\''" : std::string(1, c);
    line += "'";
  }
  return line;
}

std::string describe_exit(int wait_status) {
  if (WIFEXITED(wait_status)) return fmt::format("exited with code {}", WEXITSTATUS(wait_status));
  return fmt::format("was killed by signal {} ({})", WTERMSIG(wait_status),
                     ::strsignal(WTERMSIG(wait_status)));
}

ChildProcess::ChildProcess(ProcessSpec spec) {
  spec.dies_with_parent = true;
  try {
    pid_ = start_process(spec);
  } catch (const std::system_error& error) {
    if (spec.output >= 0) ::dprintf(spec.output, "cannot start %s\n", error.what());
  }
}

ChildProcess::~ChildProcess() {
  if (!running()) return;
  ::kill(pid_, SIGKILL);
  reap(pid_);
}

bool ChildProcess::running() {
  if (pid_ != 0 && ::waitpid(pid_, nullptr, WNOHANG) != 0) pid_ = 0;
  return pid_ != 0;
}

ToolResult run_tool(const std::vector<std::string>& command, const Environment& environment,
                    std::chrono::seconds limit) {
  // A file in memory never fills up as a pipe does, so it can be read after the tool has ended.
  int file = -1;
  if (!open_patiently([&] { return (file = ::memfd_create("output", MFD_CLOEXEC)) >= 0; })) {
    return {false, std::strerror(errno)};
  }
  const Descriptor output(file);
  ToolResult result;
  try {
    const pid_t pid = start_process({.command = command,
                                     .environment = environment,
                                     .output = output.get(),
                                     .work_dir = "/",
                                     .own_session = true,
                                     .default_signals = true});
    const auto deadline = std::chrono::steady_clock::now() + limit;
    int status = 0;
    while (::waitpid(pid, &status, WNOHANG) == 0) {
      if (std::chrono::steady_clock::now() > deadline) ::kill(-pid, SIGKILL);
      std::this_thread::sleep_for(std::chrono::milliseconds(2));
    }
    result = {status == 0, try_read_file(fmt::format("/proc/self/fd/{}", file)).value_or("")};
    if (WIFSIGNALED(status)) result.output += command.front() + " did not answer in time";
  } catch (const std::system_error& error) {
    const bool passing = lacks_descriptors(error.code().value());
    result.output = fmt::format("cannot {} {}", passing ? "yet start" : "run", error.what());
  }
  result.output.erase(result.output.find_last_not_of('\n') + 1);
  return result;
}

}  // namespace quorra::inline platform
