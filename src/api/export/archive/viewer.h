// `quorra view FILE`: serves an archive's maps to a browser on this machine, one at a time.
#pragma once

#include <filesystem>
#include <memory>
#include <string>

namespace quorra::api {

class ArchiveViewer {
 public:
  // Serves until it is destroyed. Throws UserError.
  explicit ArchiveViewer(const std::filesystem::path& file);
  ~ArchiveViewer();

  const std::string& study_name() const;
  // It has a token, so that the machine's other users cannot read the maps.
  std::string link() const;

 private:
  struct State;
  const std::unique_ptr<State> state_;
};

}  // namespace quorra::api
