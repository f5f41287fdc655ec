// Reads study files. Everything here throws a UserError that names the file, line and remedy.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "study/config/gauge_keys.h"
#include "study/directory/directory.h"
#include "study/study.h"

namespace quorra::study {

// `file` is only for messages. Relative paths in the text start from `home`, but the CSV file of
// parameters is not read if its contents are given as `table`.
Study parse_study(const std::string& text, const std::string& file,
                  const std::filesystem::path& home, const std::optional<TableText>& table = {},
                  const Locator& locate = locate_by_meshes());
Study read_study(const std::filesystem::path& file, const Locator& locate = locate_by_meshes());
// Also refuses what a study that has begun may keep: percentiles that look like fractions,
// parameters that look like thousands, and a dry mark whose place nothing shows.
Study read_new_study(const std::filesystem::path& file);
// The study as it was last started in this directory.
Study read_study(const StudyDirectory& directory);

// The copies to which a drain may bring the study down: one if its file has one rank and names no
// `replicas`. More ranks then bring a second copy: see cluster::replicas_now().
uint32_t fewest_replicas(const ServerSpec& server);

// Lines about what is allowed, but is probably a mistake. Usually empty.
std::string warnings_about(const Study& study);
// Those, and what is wrong with the maps of a study that has begun with this layout.
std::string warnings_about(const Study& study, const Layout& layout);

}  // namespace quorra::study
