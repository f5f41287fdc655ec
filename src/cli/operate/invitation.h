// Lets a host that cannot see a study's directory make one of its own. Throws UserError.
#pragma once

#include <filesystem>

#include "cluster/roster/roster.h"

namespace quorra::cli {

// The file holds the study's secret, so only its owner may read it.
void write_invitation(const study::StudyDirectory& directory, const std::filesystem::path& file);

// Removes the file, if it is an invitation.
void withdraw_invitation(const std::filesystem::path& file);

// Makes `path` a directory of the study, unless it is one. A new one is refused unless some host
// of the study answers, and is given that host's roster. A call that was cut short is finished by
// the next. Returns the invitation's roster.
std::vector<cluster::MapItem> accept_invitation(const std::filesystem::path& file,
                                                const std::filesystem::path& path);

// The invitation's roster, for the study in `path`.
std::vector<cluster::MapItem> roster_in(const std::filesystem::path& file,
                                        const std::filesystem::path& path);
// The same, with its hosts' news. Refuses if none of them answers.
std::vector<cluster::MapItem> newest_roster_of(const std::filesystem::path& file,
                                               const std::filesystem::path& path);

// The lineage of the study that the invitation is for. Refuses unless its timeline is the backup's,
// or descends from it.
study::Lineage lineage_to_join(const std::filesystem::path& file,
                               const study::StudyDirectory& backup);

}  // namespace quorra::cli
