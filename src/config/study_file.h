// Reads study files. Everything here throws a UserError that names the file, line and remedy.
#pragma once

#include <filesystem>
#include <string>

#include "directory/directory.h"
#include "study/study.h"

namespace quorra {

// `file` is only for messages. Relative paths in the text start from `home`.
Study parse_study(const std::string& text, const std::string& file,
                  const std::filesystem::path& home);
Study read_study(const std::filesystem::path& file);
// The study as it was last started in this directory.
Study read_study(const StudyDirectory& directory);

}  // namespace quorra
