// Holds to one version of the files that the runs use where they lie: those that they share, all
// the data in their packages, and the modules that solvers report. What has contents when it is
// first seen is an input. See journal/one-record-of-the-model.md.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "launcher/files/input_record.h"
#include "study/directory/code_record.h"
#include "study/directory/shared_inputs.h"

namespace quorra::launcher {

// Calls throw FileError or std::filesystem::filesystem_error, or whatever the record's do.
class PackageGuard {
 public:
  // Of a file in that state, for that kind of entry; or zero, if it is no input.
  using Digest =
      std::function<uint64_t(InputRecord::Kind, const std::filesystem::path&, study::FileState)>;
  // The record outlives it.
  PackageGuard(InputRecord& record, std::filesystem::path study_dir, Digest digest)
      : record_(record), study_dir_(std::move(study_dir)), digest_(std::move(digest)) {}

  // What the launcher has found by reading the study file and the runs' scripts.
  struct Found {
    std::map<std::string, std::filesystem::path> modules;  // by their paths from a search path
    std::set<std::filesystem::path> programs, search_path;
    bool hides_modules = false;  // it computes their names, in a process that will report none
    std::set<std::filesystem::path> shared;  // with {home}/, so runs may add files there
    std::set<std::filesystem::path> spelt;   // by scripts, so no run may write there
  };
  // What may differ from the record, which then takes it in.
  enum class Leave : uint8_t { kNothing, kNewFiles, kAnything };
  struct Verdict {
    std::string change;  // such as "/a/b.csv was added"; or empty, if a run may start
    std::string hint;    // for the case that the runs made that change
    std::vector<study::SharedInput> watched;  // a run counts only if these stay as they are
  };
  // Compares the files with the record, and adds what that lacks. A new file that has the number of
  // a run `at_work` is its result. `for_solvers` writes what they need for their own check.
  Verdict check(const Found& found, Leave leave, const std::set<std::string>& at_work,
                bool for_solvers);

  // Of those that are there when a shared place is first seen.
  void record_inputs(const std::vector<std::filesystem::path>& files, bool is_unsure,
                     bool is_relative);
  bool has_packages() const { return !for_solvers_.packages.empty(); }  // at the last check
  // What the user is to do in that case.
  std::string if_the_runs_write(const std::filesystem::path& file, const Found& found) const;
  bool is_recorded_data(const std::filesystem::path& file) const;
  bool is_result(const std::filesystem::path& file) const;
  bool is_newer_than_record(const std::filesystem::path& file) const;

 private:
  using Kind = InputRecord::Kind;
  using Listing = std::map<std::filesystem::path, study::FileState>;
  struct Package {
    bool is_whole = true;  // or else only the files beside a lone module
    bool is_unsure = false;
    std::set<std::filesystem::path> folders;  // beside a lone module, which spells their names
  };
  using Packages = std::map<std::filesystem::path, Package>;

  int64_t since_ns() const;
  void follow_move(const std::filesystem::path& top, const Packages& found);
  void follow_modules(const std::set<std::filesystem::path>& search_path);
  Packages find_packages(const Found& found);
  void add_neighbours(Packages& packages);
  void add_package_of(const std::filesystem::path& module, Packages& packages);
  void check_modules(const Found& found, Packages& packages);
  void check_module(const std::vector<study::ImportReport>& reports);
  bool may_hold_data(const std::filesystem::path& folder) const;
  void list_data(const std::filesystem::path& folder, bool is_whole, bool with_modules,
                 std::set<std::filesystem::path>& seen, Listing& data);
  void check_new_files(const Found& found, const study::CodeRecord::Folder& folder,
                       const std::set<std::string>& at_work);
  void check_spelt(const std::filesystem::path& path);
  void compare(Kind kind, const Found& found);
  std::string line_to_share(const std::filesystem::path& path) const;
  void object(const std::string& file, const char* change, std::string hint = "");

  struct Module {
    uint64_t stamp = 0;
    uint64_t digest = 0;
    bool finds_itself = false;
    // Beside it, if it finds itself and spells their names.
    std::set<std::filesystem::path> folders;
  };
  const Module& read_module(const std::filesystem::path& file, study::FileState state);

  InputRecord& record_;
  std::filesystem::path study_dir_;
  Digest digest_;
  std::map<std::filesystem::path, Module> modules_;
  std::map<std::filesystem::path, study::ImportReport> reports_;  // by their files
  std::set<std::filesystem::path> crowded_;                       // beside lone modules
  // Of the check that is under way.
  Leave leave_ = Leave::kNothing;
  Verdict verdict_;
  study::CodeRecord for_solvers_;
};

}  // namespace quorra::launcher
