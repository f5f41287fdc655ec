#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

namespace quorra::cluster {

// Looks `program` up as a shell would. Empty if there is none.
std::filesystem::path find_program(const std::string& program);

// A process that is killed when this is destroyed, or when the thread that made it ends. It
// inherits no descriptor and no environment variable, and cannot preallocate disk space.
class ChildProcess {
 public:
  // `command` begins with the program's path. Output is appended to `log`.
  ChildProcess(const std::vector<std::string>& command, const std::vector<std::string>& environment,
               const std::filesystem::path& log);
  ChildProcess(const ChildProcess&) = delete;
  ~ChildProcess();

  // False once it has ended, or if it could not be started.
  bool running();
  pid_t pid() const { return pid_; }

 private:
  pid_t pid_ = 0;
};

}  // namespace quorra::cluster
