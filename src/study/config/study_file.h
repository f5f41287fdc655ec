// Reads study files. Everything here throws a UserError that names the file, line and remedy.
#pragma once

#include <filesystem>
#include <string>

#include "study/directory/directory.h"
#include "study/study.h"

namespace quorra::study {

// `file` is only for messages. Relative paths in the text start from `home`, but the CSV file of
// parameters is read from `table_copy` if that is given.
Study parse_study(const std::string& text, const std::string& file,
                  const std::filesystem::path& home, const std::filesystem::path& table_copy = {});
Study read_study(const std::filesystem::path& file);
// The study as it was last started in this directory.
Study read_study(const StudyDirectory& directory);

// Lines about what is allowed, but is probably a mistake. Usually empty.
std::string warnings_about(const Study& study);

}  // namespace quorra::study
