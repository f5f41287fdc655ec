// What the study file names. The command is only split into words, and a word that is a path is
// copied whole. A wrong guess costs a needless copy, or an attempt that tries a dead end.
#pragma once

#include "launcher/files/pasted_paths.h"
#include "launcher/files/tree_plan.h"
#include "study/sampling/placeholders.h"
#include "study/study.h"

namespace quorra::launcher {

// Those of a shell line that may be paths.
std::vector<std::string> words_in(std::string line);

struct PlannedCommand {
  std::vector<std::string> words;
  // A run is shown the study file's folder as a place, so what it writes there may be a result.
  bool may_write_beside_itself = false;
};

// Completes the plan, and returns the attempt's command. Whatever has a placeholder that `values`
// lack is passed over. Throws as TreePlan does.
PlannedCommand plan_inputs(const study::Study& study, const Templates& templates,
                           const study::Placeholders& values,
                           const std::filesystem::path& way_to_work_dir, PastedPaths& pasted,
                           TreePlan& plan);

// What the study file names as {home}/...
std::set<std::filesystem::path> meant_to_be_shared(const study::Study& study);

}  // namespace quorra::launcher
