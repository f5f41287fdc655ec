#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace quorra::inline platform {

// This machine's. It outlasts a reboot.
std::string host_name();

// Names one process, of all that any machine has ever run. A pid alone does not: it is used again,
// and means another process on another machine.
struct ProcessId {
  uint64_t machine = 0;  // it differs with the host, the boot and the container
  int pid = 0;
  uint64_t started = 0;  // in clock ticks since the boot

  static ProcessId own();
  // Of this machine's process with that pid; nothing if there is none.
  static std::optional<ProcessId> of(int pid);
  // From the start of `text`.
  static std::optional<ProcessId> parse(const std::string& text);
  // It is one word, and can be part of a file's name.
  std::string text() const;

  // Only of a process that is here can this machine tell whether it has ended.
  bool is_here() const;
  // Whether it was here, and has surely ended.
  bool has_ended() const;
  bool runs_here() const { return is_here() && !has_ended(); }

  bool operator==(const ProcessId&) const = default;
};

}  // namespace quorra::inline platform
