// The user's code that runs use where it lies, and of which they have no copies.
#pragma once

#include <map>

#include "launcher/files/tree_plan.h"

namespace quorra::launcher {

// Calls throw FileError or std::filesystem::filesystem_error.
class CodeInPlace {
 public:
  using Files = std::map<std::string, std::filesystem::path>;  // by their names in the model

  // Both outlive it.
  CodeInPlace(const study::Study& study, const std::filesystem::path& study_dir)
      : study_(study), study_dir_(study_dir) {}

  // Those that the command names, and the code beside them that they mention.
  Files programs();
  // What these, or the plan's scripts, import through PYTHONPATH or `pip install -e`.
  Files packages(const TreePlan& plan);
  // The folders in which that has looked.
  std::vector<std::filesystem::path> search_path() const {
    return python_folders_.value_or(std::vector<std::filesystem::path>());
  }
  // Whether one of those modules computes the name of another.
  bool computes_names(const Files& modules);

 private:
  std::vector<std::string> command_words() const;
  const Hints& hints_of(const std::filesystem::path& file);
  void add_modules(const std::filesystem::path& top, Hints& hints, Files& found);
  const std::vector<std::filesystem::path>& python_folders(const TreePlan& plan);

  const study::Study& study_;
  const std::filesystem::path& study_dir_;
  std::map<std::filesystem::path, std::pair<study::FileState, Hints>> hints_;
  std::optional<std::vector<std::filesystem::path>> python_folders_;
};

}  // namespace quorra::launcher
