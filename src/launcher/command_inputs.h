// Which of the user's files an attempt is given, and where. The command is only split into words:
// nothing here needs to know what they mean, since whatever they name is the attempt's own.
#pragma once

#include "launcher/mirror.h"
#include "study/sampling/placeholders.h"
#include "study/study.h"

namespace quorra::launcher {

// Those of a shell line that may be paths.
std::vector<std::string> words_in(std::string line);

// Mirrors runs.links, and what runs.command names, in a work directory that has its templates.
// Returns the command for it. Throws as Mirror does, and UserError.
std::vector<std::string> bring_inputs(const study::Study& study, const study::Placeholders& values,
                                      const std::filesystem::path& way_to_work_dir,
                                      InputLists& lists, Mirror& mirror);

// What the study file names as {home}/...
std::set<std::filesystem::path> meant_to_be_shared(const study::Study& study);

}  // namespace quorra::launcher
