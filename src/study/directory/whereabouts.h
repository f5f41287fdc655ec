// A note in the user's home of what a vacant path cannot tell: that its study is on a disk which is
// not mounted, or goes on running on other hosts. Most studies need none. See journal/guesses.md.
#pragma once

#include <filesystem>
#include <set>
#include <string>

namespace quorra::study {

// Where a note about `subject` is kept. Empty if the user has no home.
std::filesystem::path note_at_home(std::string_view name, std::string_view subject);

// `other_hosts` may be serving the study from directories of their own. It only warns if the note
// cannot be written.
void note_whereabouts(const std::filesystem::path& study_path,
                      const std::set<std::string>& other_hosts);

// For a path that holds no study. Throws UserError if this machine's last one there still exists.
void check_no_study_is_missing(const std::filesystem::path& study_path);

}  // namespace quorra::study
