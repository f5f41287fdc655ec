#pragma once

#include <functional>
#include <map>
#include <set>

#include "study/directory/shared_inputs.h"
#include "study/study.h"

namespace quorra::launcher {

// Chooses the shared files that no run may rewrite, and examines them. It leaves out programs,
// logs, and whatever may be named after one run. Of a large tree it takes only a part.
class InputSurvey {
 public:
  using Paths = std::vector<std::filesystem::path>;
  // Those that the command names.
  struct Programs {
    Paths all;
    Paths originals;  // that are run from their own folders, and not as a template's copy
  };

  // `linked` are the files and folders that an attempt is given under names that seem its own.
  study::SharedInputs take(const study::Study& study, const Paths& linked, const Programs& programs,
                           const std::function<bool(const std::filesystem::path&)>& is_left_out);

 private:
  study::SharedFile with_fullest_contents(study::SharedFile file);

  bool has_been_taken_ = false;
  std::set<std::filesystem::path> first_met_;         // whose names nothing spells out
  std::map<std::string, study::SharedFile> fullest_;  // by path
};

}  // namespace quorra::launcher
