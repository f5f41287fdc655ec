// The files that runs.templates names, of which each attempt gets a copy with its own parameters.
#pragma once

#include <filesystem>

#include "study/sampling/placeholders.h"
#include "study/study.h"

namespace quorra::launcher {

class Templates {
 public:
  Templates(const study::Study& study, std::filesystem::path study_dir);

  // Throws std::filesystem::filesystem_error, FileError or UserError.
  void copy_into(const std::filesystem::path& work_dir, const study::Placeholders& values) const;

 private:
  std::filesystem::path home_;
  std::vector<std::string> names_;
  std::filesystem::path study_dir_;
};

// Where an input goes in the work directory: at the same relative path, if it has one.
std::filesystem::path destination_of(const std::filesystem::path& input);

// Whether this is a study's directory, or Quorra's own entry in one. A case's folder may hold
// either.
bool belongs_to_a_study(const std::filesystem::path& path);

}  // namespace quorra::launcher
