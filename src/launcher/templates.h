// The files that runs.templates names, of which each attempt gets a copy with its own parameters.
#pragma once

#include <filesystem>
#include <functional>
#include <set>

#include "protocol/ledger/model.h"
#include "study/sampling/placeholders.h"
#include "study/study.h"

namespace quorra::launcher {

// They are read once, when they are first needed, so an edit reaches no attempt of this launcher.
// Every call throws std::filesystem::filesystem_error if they cannot be read, or UserError.
class Templates {
 public:
  Templates(study::Study study, std::filesystem::path study_dir);

  void copy_into(const std::filesystem::path& work_dir, const study::Placeholders& values) const;
  // Refuses whatever is meant for a parameter and would not be filled in, here or in the command.
  void check_placeholders() const;
  // Digests of each, of the command, and of the variables that have parameters. They do not depend
  // on where the study is, on the ends of lines, or on logs and the like among the templates.
  protocol::Model model() const;

  // Call it before each copy_into(). It may throw, and returns a name for the model which stays the
  // same through any change that the user has declared harmless.
  std::string approve() const { return check_ ? check_() : ""; }
  void approve_with(std::function<std::string()> check) { check_ = std::move(check); }
  // So that they are read again.
  void forget() { files_.reset(); }

 private:
  struct File {
    std::filesystem::path name;   // as the user knows it
    std::filesystem::path place;  // in a work directory
    bool is_folder = false;
    bool is_incidental = false;  // it lies among the inputs, but is none
    bool may_be_a_log = false;   // and then it is an input only if another names it
    std::filesystem::perms mode = {};
    std::filesystem::file_time_type modified = {};
    uint64_t checksum = 0;
    uint64_t digest = 0;               // of its text, however that is saved
    std::optional<std::string> bytes;  // unless there are too many to keep
  };

  const std::vector<File>& files() const;
  void read(File file, std::set<std::filesystem::path> above, std::vector<File>& files) const;
  void judge_logs(std::vector<File>& files) const;
  std::string bytes_of(const File& file) const;

  study::Study study_;
  std::filesystem::path study_dir_;
  std::function<std::string()> check_;
  mutable std::optional<std::vector<File>> files_;
  mutable size_t bytes_kept_ = 0;
};

// Before a study's runs are launched. Throws UserError as Templates::check_placeholders() does, but
// leaves it to the launcher to report templates that cannot be read.
void check_placeholders(const study::Study& study, const std::filesystem::path& study_dir);

// Where an input goes in the work directory: at the same relative path, if it has one.
std::filesystem::path destination_of(const std::filesystem::path& input);

// Whether this is a study's directory, or Quorra's own entry in one. A case's folder may hold
// either.
bool belongs_to_a_study(const std::filesystem::path& path);

}  // namespace quorra::launcher
