// A restore begins a new timeline, whose runs use none of the restart folders of the last: those
// may have gone further since the backup, as behind a link, and under an edit that has been undone.
// So each stop notes what the folders hold. A run whose folder is still exactly so at a restore
// from that stop goes on, and keeps the name of the timeline in which it began.
#pragma once

#include <map>

#include "study/directory/directory.h"

namespace quorra::launcher {

// `stop` tells this stop from any other of the timeline. Both throw FileError or filesystem_error.
void note_unfinished_runs(const study::StudyDirectory& directory, uint64_t stop);
// Before the timeline changes. Returns how many runs must begin again.
size_t pass_on_unfinished_runs(const study::StudyDirectory& backup, uint64_t stop,
                               const std::string& next_timeline);

// For each run that began in an earlier timeline than this one, that timeline. Throws FileError.
std::map<RunId, std::string> inherited_runs(const std::filesystem::path& study_dir,
                                            const std::string& timeline);

}  // namespace quorra::launcher
