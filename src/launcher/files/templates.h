// The files that runs.templates names, of which each attempt gets a copy with its own parameters.
#pragma once

#include <filesystem>
#include <list>
#include <memory>
#include <mutex>
#include <set>

#include "launcher/files/result_lists.h"
#include "study/sampling/placeholders.h"
#include "study/study.h"

namespace quorra::launcher {

// They are read once, when they are first needed, so an edit reaches no attempt of this launcher.
// Every call throws std::filesystem::filesystem_error if they cannot be read, or UserError.
class Templates {
 public:
  struct File {
    std::filesystem::path name;   // as the user knows it
    std::filesystem::path place;  // in a work directory
    std::filesystem::path real;   // it has no links, but may be one
    std::string link;             // and then this is its target
    bool is_listed = false;       // by name, in the study file
    bool is_folder = false;
    std::filesystem::path earlier_result;  // one that has been left out of this folder
    bool is_pipe = false;
    bool is_incidental = false;  // it lies among the inputs, but is none
    bool may_be_a_log = false;   // and then it is an input only if another names it
    std::filesystem::perms mode = {};
    std::filesystem::file_time_type modified = {};
    uint64_t checksum = 0;
    uint64_t digest = 0;               // of its text, however that is saved
    std::optional<std::string> bytes;  // unless there are too many to keep
    bool has_bytes() const { return !is_folder && !is_pipe && link.empty(); }
  };

  Templates(study::Study study, std::filesystem::path study_dir);

  const std::vector<File>& files() const;
  void write(const File& file, const std::filesystem::path& to,
             const study::Placeholders& values) const;
  // Refuses whatever is meant for a parameter and would not be filled in, here or in the command.
  void check_placeholders() const;
  ResultLists& results() const { return *results_; }
  // So that they are read again. What files() has given stays valid, since plans point into it.
  void forget() {
    const std::scoped_lock lock(reading_);
    are_read_ = false;
  }

 private:
  void read(File file, std::set<std::filesystem::path> above, std::vector<File>& files) const;
  void judge_logs(std::vector<File>& files) const;
  std::string bytes_of(const File& file) const;

  study::Study study_;
  std::filesystem::path study_dir_;
  std::shared_ptr<ResultLists> results_;
  mutable std::mutex reading_;
  mutable std::list<std::vector<File>> readings_;
  mutable bool are_read_ = false;
  mutable std::set<std::filesystem::path> tables_, shared_;
  mutable size_t bytes_kept_ = 0;
};

// Before a study's runs are launched. Throws UserError as Templates::check_placeholders() does, but
// leaves it to the launcher to report templates that cannot be read.
void check_placeholders(const study::Study& study, const std::filesystem::path& study_dir);

// It does not depend on how a text is saved.
uint64_t digest_of_text(const std::string& bytes);
bool has_parameter(std::string_view text, const study::Study& study);
bool is_study_file(const std::filesystem::path& path, std::string_view text);
// The real paths of design.table and weights.table.
std::set<std::filesystem::path> tables_of(const study::Study& study);
// Whether it, or a folder around it that is no template, is among those meant to be `shared`.
bool gathers_results(const std::filesystem::path& file,
                     const std::set<std::filesystem::path>& shared, const study::Study& study);

// Where an input goes in the work directory: at the same relative path, if it has one.
std::filesystem::path destination_of(const std::filesystem::path& input);

// Whether this is a study's directory, or Quorra's own entry in one. A case's folder may hold
// either.
bool belongs_to_a_study(const std::filesystem::path& path);

}  // namespace quorra::launcher
