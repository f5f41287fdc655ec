// `quorra replay` gives a run a study's directory of its own, which has no servers. A solver that
// finds its mark checks all its calls as usual, and sends nothing.
#pragma once

#include "platform/os/files.h"
#include "study/directory/entries.h"

namespace quorra::study {

inline std::filesystem::path mark_of_replay(const std::filesystem::path& study_path) {
  return study_path / Entry::kLauncher / "replay";
}
inline bool is_a_replay(const std::filesystem::path& study_path) {
  return is_there(mark_of_replay(study_path));
}
// What a leader would answer to wire::GetParameters.
inline std::filesystem::path parameters_of_replay(const std::filesystem::path& study_path) {
  return study_path / Entry::kLauncher / "replay-parameters";
}
// The solver's library makes it, in place of having the run counted.
inline std::filesystem::path mark_of_finished_replay(const std::filesystem::path& study_path) {
  return study_path / Entry::kLauncher / "replay-finished";
}

}  // namespace quorra::study
