// Starting other programs.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

#include "launcher/scheduler.h"

namespace quorra::launcher {

Environment own_environment();
bool is_executable(const std::filesystem::path& file);
// Whether `program` is a bare name that PATH leads to.
bool on_search_path(const std::string& program);

// Starts a job's first process in a new session, where no signal meant for the launcher reaches it.
// `spec.environment` is the whole of its environment. Throws std::system_error.
pid_t spawn(const JobSpec& spec);

// "exited with code 3", "was killed by signal 11 (Segmentation fault)".
std::string describe_exit(int wait_status);

struct ToolResult {
  bool succeeded = false;
  std::string output;  // both streams
};

// Runs a short-lived tool to its end, or kills it at the limit.
ToolResult run_tool(const std::vector<std::string>& command, const Environment& environment,
                    std::chrono::seconds limit);

}  // namespace quorra::launcher
