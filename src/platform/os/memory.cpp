#include "platform/os/memory.h"

#include <malloc.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <limits>
#include <string>
#include <vector>

#include "platform/base/bytes.h"

namespace quorra::inline platform {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kKibibyte = 1024;

// From a file whose lines are each a name and a number; or 0.
uint64_t figure_in(const fs::path& path, std::string_view name) {
  std::ifstream file(path);
  for (std::string word; file >> word;) {
    if (uint64_t figure = 0; word == name && file >> figure) return figure;
    file.ignore(std::numeric_limits<std::streamsize>::max(), '\n');
  }
  return 0;
}

struct Limit {
  uint64_t bytes = 0;
  uint64_t used = 0;  // by processes, not by cached files
};

// Of this process's control group, and of those above it.
std::vector<Limit> limits() {
  std::vector<Limit> found;
  std::ifstream groups("/proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    const bool unified = line.starts_with("0::");
    if (!unified && line.find(":memory:") == std::string::npos) continue;
    fs::path group = unified ? "/sys/fs/cgroup" : "/sys/fs/cgroup/memory";
    for (const fs::path& part : fs::path(line.substr(line.rfind(':') + 1))) {
      group /= part.relative_path();
      std::ifstream file(group / (unified ? "memory.max" : "memory.limit_in_bytes"));
      if (uint64_t bytes = 0; file >> bytes) {
        found.push_back({bytes, figure_in(group / "memory.stat", unified ? "anon" : "total_rss")});
      }
    }
  }
  return found;
}

}  // namespace

uint64_t total_memory() {
  uint64_t bytes = figure_in("/proc/meminfo", "MemTotal:") * kKibibyte;
  for (const Limit& limit : limits()) bytes = std::min(bytes, limit.bytes);
  return bytes;
}

uint64_t available_memory() {
  uint64_t bytes = figure_in("/proc/meminfo", "MemAvailable:") * kKibibyte;
  for (const Limit& limit : limits()) {
    bytes = std::min(bytes, limit.bytes - std::min(limit.bytes, limit.used));
  }
  return bytes;
}

uint64_t peak_memory() { return figure_in("/proc/self/status", "VmHWM:") * kKibibyte; }

uint64_t resident_memory() { return figure_in("/proc/self/status", "VmRSS:") * kKibibyte; }

void release_idle_memory(uint64_t ceiling) {
  set_buffer_ceiling(ceiling);
  malloc_trim(0);
}

}  // namespace quorra::inline platform
