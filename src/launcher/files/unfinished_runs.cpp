#include "launcher/files/unfinished_runs.h"

#include <fmt/core.h>

#include <charconv>

#include "launcher/files/restart_dirs.h"
#include "platform/base/codec.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"
#include "study/directory/spare.h"

namespace quorra::launcher {
namespace {

namespace fs = std::filesystem;

constexpr char kUnfinishedFile[] = "unfinished-runs";

struct UnfinishedRuns {
  struct Run {
    RunId run = 0;
    uint64_t digest = 0;
    std::string timeline;  // in which it began
    QUORRA_FIELDS(run, digest, timeline)
  };
  std::string timeline;
  uint64_t stop = 0;  // 0 after a restore, until the next
  std::vector<Run> runs;
  QUORRA_FIELDS(timeline, stop, runs)
};

fs::path unfinished_file(const fs::path& study_dir) {
  return study_dir / study::Entry::kLauncher / kUnfinishedFile;
}

UnfinishedRuns read_unfinished(const fs::path& study_dir, const std::string& timeline) try {
  const std::string contents = read_file(unfinished_file(study_dir)).value_or("");
  auto noted =
      decode<UnfinishedRuns>(bytes_of(study::unsealed(kUnfinishedFile, contents).value_or("")));
  return noted.timeline == timeline ? noted : UnfinishedRuns();
} catch (const CorruptData&) {
  return {};
}

void write_unfinished(const fs::path& study_dir, const UnfinishedRuns& noted) {
  if (noted.runs.empty()) return remove_file(unfinished_file(study_dir));
  replace_file(unfinished_file(study_dir), study::sealed(kUnfinishedFile, text_of(encode(noted))));
}

// Times are in whole seconds, which is all that tar keeps.
uint64_t digest_of_restart_folder(const fs::path& folder) {
  uint64_t digest = 0;
  const fs::path top = reach(folder);
  for (const fs::directory_entry& file : fs::recursive_directory_iterator(top)) {
    if (!file.is_regular_file()) continue;
    const auto written = std::chrono::floor<std::chrono::seconds>(file.last_write_time());
    digest +=
        checksum(bytes_of(fmt::format("{} {} {}", file.path().lexically_relative(top).string(),
                                      file.file_size(), written.time_since_epoch().count())));
  }
  return digest;
}

// Of each run that has a checkpoint. It covers the numbers of its attempts too.
std::map<RunId, uint64_t> digests_of_unfinished(const fs::path& study_dir) {
  std::map<RunId, uint64_t> digests;
  for (const fs::path& folder : list_folder(study_dir / study::Entry::kRuns)) {
    const std::string name = folder.filename();
    RunId run = 0;
    std::from_chars(name.data(), name.data() + name.size(), run);
    if (name != std::to_string(run)) continue;
    const fs::path restart = RestartDirs(folder.parent_path(), 0).folder_in_use(run);
    if (restart.empty() || !holds_a_checkpoint(restart)) continue;
    digests[run] = digest_of_restart_folder(restart);
    for (const fs::path& entry : list_folder(folder))
      digests[run] += checksum(bytes_of(entry.filename().native()));
  }
  return digests;
}

}  // namespace

void note_unfinished_runs(const study::StudyDirectory& directory, uint64_t stop) {
  UnfinishedRuns noted{directory.timeline(), stop};
  const auto inherited = inherited_runs(directory.path(), noted.timeline);
  for (const auto& [run, digest] : digests_of_unfinished(directory.path()))
    noted.runs.push_back(
        {run, digest, inherited.contains(run) ? inherited.at(run) : noted.timeline});
  write_unfinished(directory.path(), noted);
}

size_t pass_on_unfinished_runs(const study::StudyDirectory& backup, uint64_t stop,
                               const std::string& next_timeline) {
  UnfinishedRuns noted = read_unfinished(backup.path(), backup.timeline());
  const std::map<RunId, uint64_t> found = digests_of_unfinished(backup.path());
  std::erase_if(noted.runs, [&](const UnfinishedRuns::Run& each) {
    return noted.stop != stop || !found.contains(each.run) || found.at(each.run) != each.digest;
  });
  write_unfinished(backup.path(), {next_timeline, 0, noted.runs});
  return found.size() - noted.runs.size();
}

std::map<RunId, std::string> inherited_runs(const fs::path& study_dir,
                                            const std::string& timeline) {
  std::map<RunId, std::string> inherited;
  for (const UnfinishedRuns::Run& each : read_unfinished(study_dir, timeline).runs) {
    if (each.timeline != timeline) inherited[each.run] = each.timeline;
  }
  return inherited;
}

}  // namespace quorra::launcher
