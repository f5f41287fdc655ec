#include "platform/os/process_id.h"

#include <fmt/format.h>
#include <unistd.h>

#include <cinttypes>
#include <cstdio>
#include <iterator>
#include <random>
#include <sstream>
#include <vector>

#include "platform/base/bytes.h"
#include "platform/os/files.h"

namespace quorra::inline platform {
namespace {

uint64_t identify_machine() {
  std::error_code error;
  const std::string pids = std::filesystem::read_symlink("/proc/self/ns/pid", error);
  const std::string self = std::filesystem::read_symlink("/proc/self", error);
  const std::optional<std::string> boot = try_read_file("/proc/sys/kernel/random/boot_id");
  // Where /proc does not show this process's own world, every other process is as good as remote.
  if (!boot || self != std::to_string(::getpid())) return std::random_device()();
  return checksum(bytes_of(host_name() + *boot + pids));
}

uint64_t this_machine() {
  static const uint64_t machine = identify_machine();
  return machine;
}

}  // namespace

std::string host_name() {
  char name[256] = {};
  ::gethostname(name, sizeof name - 1);
  return name;
}

ProcessId ProcessId::own() {
  return of(::getpid()).value_or(ProcessId{this_machine(), ::getpid()});
}

std::optional<ProcessId> ProcessId::of(int pid) {
  const std::string file = fmt::format("/proc/{}/stat", pid);
  const std::optional<std::string> stat = try_read_file(file);
  if (!stat && may_pass(errno)) throw FileError("read", file, errno);
  if (!stat) return std::nullopt;
  // Counted from the field that follows the program's name, which may hold anything.
  constexpr size_t kState = 0, kThreads = 17, kStarted = 19;
  std::istringstream rest(stat->substr(stat->rfind(')') + 1));
  const std::vector<std::string> fields(std::istream_iterator<std::string>(rest), {});
  if (fields.size() <= kStarted) return std::nullopt;
  // Its first thread may be a zombie while others are still writing.
  if (fields[kState] == "X" || (fields[kState] == "Z" && std::stoi(fields[kThreads]) <= 1))
    return std::nullopt;
  return ProcessId{this_machine(), pid, std::stoull(fields[kStarted])};
}

std::optional<ProcessId> ProcessId::parse(const std::string& text) {
  ProcessId id;
  const int fields =
      std::sscanf(text.c_str(), "%16" SCNx64 "-%9d-%18" SCNu64, &id.machine, &id.pid, &id.started);
  return fields == 3 && id.pid > 0 ? std::optional(id) : std::nullopt;
}

std::string ProcessId::text() const { return fmt::format("{:016x}-{}-{}", machine, pid, started); }

bool ProcessId::is_here() const { return machine == this_machine(); }

bool ProcessId::has_ended() const try {
  return is_here() && of(pid) != *this;
} catch (const FileError&) {
  return false;
}

}  // namespace quorra::inline platform
