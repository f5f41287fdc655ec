#include "study/directory/job_signals.h"

#include <fmt/core.h>

#include "platform/os/files.h"

namespace quorra::study {
namespace {

constexpr char kMark[] = ".told-to-stop";

// On another machine, or in a container, the id is some other process's.
int signal_waiting_at(const char* watcher) {
  const auto text_of = [&](const char* name) {
    return try_read_file(fmt::format("/proc/{}/{}", watcher, name)).value_or("");
  };
  constexpr std::string_view kLabel = "\nShdPnd:";
  const std::string status = text_of("status");
  const size_t at = status.find(kLabel);
  if (at == status.npos || text_of("cmdline").find(kWatcherOption) == status.npos) return 0;
  const uint64_t waiting = std::strtoull(status.c_str() + at + kLabel.size(), nullptr, 16);
  for (const int number : kStopSignals) {
    if (waiting >> (number - 1) & 1) return number;
  }
  return 0;
}

}  // namespace

int waiting_stop_signal() {
  sigset_t waiting;
  ::sigpending(&waiting);
  for (const int number : kStopSignals) {
    if (sigismember(&waiting, number)) return number;
  }
  return 0;
}

void note_stop_signal(const std::filesystem::path& work_dir, int number) {
  replace_hint(work_dir / kMark, std::to_string(number));
}

int stop_signal_of_job(const std::filesystem::path& work_dir) {
  const char* const watcher = std::getenv(kWatcherVariable);
  if (const int number = watcher ? signal_waiting_at(watcher) : 0) return number;
  if (!is_there_now(work_dir / kMark)) return 0;
  const int number = std::atoi(read_file(work_dir / kMark).value_or("").c_str());
  return number ? number : SIGTERM;
}

}  // namespace quorra::study
