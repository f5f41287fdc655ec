#include "launcher/process.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <sstream>
#include <system_error>
#include <thread>

#include "platform/os/argv.h"
#include "platform/os/descriptor_limit.h"
#include "platform/os/files.h"

namespace quorra::launcher {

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
  return std::filesystem::is_regular_file(file, ignored) && ::access(file.c_str(), X_OK) == 0;
}

bool on_search_path(const std::string& program) {
  const char* path = std::getenv("PATH");
  if (!path || program.find('/') != program.npos) return false;
  std::istringstream folders(path);
  for (std::string folder; std::getline(folders, folder, ':');) {
    if (folder.starts_with('/') && is_executable(folder + '/' + program)) return true;
  }
  return false;
}

pid_t spawn(const JobSpec& spec) {
  std::vector<std::string> variables;
  for (const auto& [name, value] : spec.environment) variables.push_back(name + '=' + value);

  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, spec.log.c_str(),
                                     O_WRONLY | O_CREAT | O_APPEND, 0644);
  ::posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  ::posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  ::posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  ::posix_spawn_file_actions_addchdir_np(&actions, spec.work_dir.c_str());

  sigset_t none, all;
  ::sigemptyset(&none);
  ::sigfillset(&all);
  posix_spawnattr_t attributes;
  ::posix_spawnattr_init(&attributes);
  ::posix_spawnattr_setsigmask(&attributes, &none);
  ::posix_spawnattr_setsigdefault(&attributes, &all);
  ::posix_spawnattr_setflags(&attributes,
                             POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);

  pid_t pid = 0;
  int error = 0;
  open_patiently([&] {
    errno = error = ::posix_spawnp(&pid, spec.command.front().c_str(), &actions, &attributes,
                                   argv_of(spec.command).data(), argv_of(variables).data());
    return error == 0;
  });
  ::posix_spawnattr_destroy(&attributes);
  ::posix_spawn_file_actions_destroy(&actions);
  if (error != 0) throw std::system_error(error, std::generic_category(), spec.command.front());
  return pid;
}

std::string describe_exit(int wait_status) {
  if (WIFEXITED(wait_status)) return fmt::format("exited with code {}", WEXITSTATUS(wait_status));
  return fmt::format("was killed by signal {} ({})", WTERMSIG(wait_status),
                     ::strsignal(WTERMSIG(wait_status)));
}

ToolResult run_tool(const std::vector<std::string>& command, const Environment& environment,
                    std::chrono::seconds limit) {
  // A file in memory never fills up as a pipe does, so it can be read after the tool has ended.
  int output = -1;
  if (!open_patiently([&] { return (output = ::memfd_create("output", MFD_CLOEXEC)) >= 0; })) {
    return {false, std::strerror(errno)};
  }
  const std::string output_path = fmt::format("/proc/self/fd/{}", output);
  ToolResult result;
  try {
    const pid_t pid = spawn({command, environment, "/", output_path});
    const auto deadline = LauncherClock::now() + limit;
    int status = 0;
    while (::waitpid(pid, &status, WNOHANG) == 0) {
      if (LauncherClock::now() > deadline) ::kill(-pid, SIGKILL);
      std::this_thread::sleep_for(std::chrono::milliseconds(2));
    }
    result = {status == 0, read_file(output_path).value_or("")};
    if (WIFSIGNALED(status)) result.output += command.front() + " did not answer in time";
  } catch (const std::system_error& error) {
    const bool passing = lacks_descriptors(error.code().value());
    result.output = fmt::format("cannot {} {}", passing ? "yet start" : "run", error.what());
  }
  ::close(output);
  result.output.erase(result.output.find_last_not_of('\n') + 1);
  return result;
}

}  // namespace quorra::launcher
