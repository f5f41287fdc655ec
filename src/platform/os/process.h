// Starting other programs. Every process that Quorra starts is started by start_process.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <filesystem>
#include <map>
#include <string>
#include <vector>

namespace quorra::inline platform {

using Environment = std::map<std::string, std::string>;

Environment own_environment();

// The file to run for another process of this program. It is read once, since an upgrade replaces
// the file. In a bundle it is the script that started us.
const std::filesystem::path& own_program();
// `path` within the installation, whose prefix has the program in `bin`. Empty if it is not there,
// or may be a stranger's: what lies above a lone copy of the program may be like /tmp.
std::filesystem::path installed(const std::filesystem::path& path);

bool is_executable(const std::filesystem::path& file);
// Looks `program` up as a shell would. Empty if there is none.
std::filesystem::path find_program(const std::string& program);
// Whether `program` is a bare name that PATH leads to, whatever the working directory.
bool on_search_path(const std::string& program);

constexpr char kLentFolder[] = "/proc/self/fd/3";

struct ProcessSpec {
  std::vector<std::string> command;  // a bare name is looked up in this process's PATH
  Environment environment;           // the whole of it
  int output = -1;                   // receives both streams; if negative, they are discarded
  int input = -1;                    // if not negative, it is read in place of /dev/null
  std::filesystem::path work_dir;    // if empty, this process's
  int lent_folder = -1;              // it has this descriptor, whose path there is kLentFolder

  bool own_session = false;           // so that no signal for our terminal or our group reaches it
  bool dies_with_parent = false;      // it is killed when the thread that started it ends
  bool default_signals = false;       // otherwise it ignores those that we ignore, as under nohup
  bool forbid_preallocation = false;  // fallocate tells it that the file system has no such call
  std::chrono::nanoseconds timer_slack{};  // how late its timers may be; if 0, as late as ours
};

// Returns once the program is running, and the caller must reap it. It has
// no signal blocked, and inherits our resource limits but none of our other descriptors.
// Throws std::system_error, which names the program.
pid_t start_process(const ProcessSpec& spec);

// The words, quoted so that a shell reads them as they are.
std::string shell_line(const std::vector<std::string>& words);

// "exited with code 3", "was killed by signal 11 (Segmentation fault)".
std::string describe_exit(int wait_status);

// A process that is killed when this is destroyed, or when the thread that made it ends.
class ChildProcess {
 public:
  explicit ChildProcess(ProcessSpec spec);
  ChildProcess(const ChildProcess&) = delete;
  ~ChildProcess();

  // False once it has ended, or if it could not be started.
  bool running();
  pid_t pid() const { return pid_; }

 private:
  pid_t pid_ = 0;
};

struct ToolResult {
  bool succeeded = false;
  std::string output;  // both streams
};

// Runs a short-lived tool to its end, or kills it at the limit.
ToolResult run_tool(const std::vector<std::string>& command, const Environment& environment,
                    std::chrono::seconds limit);

}  // namespace quorra::inline platform
