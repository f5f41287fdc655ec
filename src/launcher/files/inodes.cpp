#include "launcher/files/inodes.h"

#include "launcher/files/command_inputs.h"
#include "launcher/files/input_files.h"
#include "launcher/files/run_logs.h"

namespace quorra::launcher {
namespace {

// Its folder and link in runs/, its log, its door, and Quorra's notes.
constexpr uint64_t kInodesBesideATree = 8;

}  // namespace

// A counted run keeps two folders, its log, a note and its templates.
uint64_t inodes_left_by_runs(const study::RunsSpec& runs) {
  if (runs.command.empty() || runs.remove_work_dirs) return 0;
  const uint64_t own = 4 + runs.templates.size();
  return runs.count > kMostRunsWithFolders && runs.templates.empty() ? 0 : own * runs.count;
}

uint64_t inodes_of_running_attempts(const study::Study& study) try {
  if (study.runs.command.empty()) return 0;
  const Templates templates(study, {});
  PastedPaths pasted(study.home, {});
  TreeMemory memory;
  TreePlan plan(std::filesystem::canonical(study.home), {}, templates.results(), memory);
  plan_inputs(study, templates, {{"home", study.home}}, ".", pasted, plan);
  uint64_t of_one = kInodesBesideATree;
  std::set<std::string> series;
  for (const auto& [path, node] : plan.nodes()) {
    if (node.is_one_of_a_series(path) && !series.insert(node.text).second) continue;
    // A folder outside the project has a second place behind the door.
    of_one += !is_within(path, plan.home()) && plan.is_folder(path) ? 2 : 1;
  }
  // Runs that are finishing keep their trees while the next ones start.
  return of_one * std::min<uint64_t>(study.runs.count, 2 * uint64_t{study.runs.concurrency});
} catch (const std::runtime_error&) {
  return 0;
}

}  // namespace quorra::launcher
