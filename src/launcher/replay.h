// Runs one of a study's runs again by itself (journal/from-a-map-to-a-run.md).
#pragma once

#include <atomic>

#include "study/directory/directory.h"

namespace quorra::launcher {

class ModelFiles;

struct Replayed {
  bool has_finished = false;  // its solver has sent all that a run must
  bool has_succeeded = false;
  std::string how;  // follows "the solver", as in "exited with code 3"
};

// Gives the run its files and starts it as the launcher would, in a directory of its own within
// `into`, which must be empty or absent. It then moves the work directory's files to `into`.
// Nothing is written in the `original`, and no result is collected. `say` gets news for the user.
// The run is held to the model that the files were `compared` with, if any. Throws UserError.
Replayed replay(const study::StudyDirectory& original, const study::Study& study,
                const ModelFiles* compared, RunId run, const std::filesystem::path& into,
                const std::atomic<bool>& stop, const std::function<void(const std::string&)>& say);

}  // namespace quorra::launcher
