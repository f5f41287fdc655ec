// Notes of what a vacant path cannot tell: that its study is on a disk which is not mounted, goes
// on running on other hosts, or had counted runs. See journal/guesses.md.
#pragma once

#include <filesystem>
#include <set>
#include <string>

namespace quorra::study {

// `other_hosts` may be serving the study from directories of their own. It only warns if the note
// cannot be written.
void note_whereabouts(const std::filesystem::path& study_path,
                      const std::set<std::string>& other_hosts);

// For a path that holds no study. Throws UserError if this machine's last one there still exists.
void check_no_study_is_missing(const std::filesystem::path& study_path);

// How far a study had got. Only its stop can say that it has counted every run.
enum class Reached : uint8_t { kNoRun, kSomeRuns, kEveryRun };
void note_reached(const std::filesystem::path& study_path, Reached reached);
bool has_noted_runs(const std::filesystem::path& study_path);

// Likewise for a vacant path, which a command is to start from `study_file`. Throws UserError if
// the last study there had counted runs, unless it had ended and the command `makes_its_runs`
// again.
void check_no_runs_are_missing(const std::filesystem::path& study_path,
                               const std::filesystem::path& study_file, bool makes_its_runs);

}  // namespace quorra::study
