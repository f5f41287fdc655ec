// Holds to one version of whatever no text shows that the runs use in place: all the data in their
// packages, and the modules that solvers report. See journal/packages-in-place.md.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "study/directory/code_record.h"
#include "study/directory/shared_inputs.h"

namespace quorra::launcher {

// Calls throw FileError or std::filesystem::filesystem_error.
class PackageGuard {
 public:
  // Of a file in that state; or zero, if its text shows that it is no input.
  using Digest = std::function<uint64_t(const std::filesystem::path&, study::FileState)>;
  PackageGuard(std::filesystem::path home, std::filesystem::path study_dir, Digest digest)
      : home_(std::move(home)), study_dir_(std::move(study_dir)), digest_(std::move(digest)) {}

  // What the launcher has found by reading the runs' scripts.
  struct Found {
    std::map<std::string, std::filesystem::path> modules;  // by their paths from a search path
    std::set<std::filesystem::path> programs;
    bool hides_modules = false;  // it computes their names, in a process that will report none
  };
  struct Verdict {
    std::string objection;                    // to starting a run, with the remedy; or nothing
    std::vector<study::SharedInput> watched;  // a run counts only if these stay as they are
  };
  // Compares the files with the record, and adds what that lacks. `counted_run_began_ns` says that
  // a job whose run counted has ended, so the runs have made every kind of file that they make.
  Verdict check(const Found& found, bool has_counted_runs,
                std::optional<int64_t> counted_run_began_ns = std::nullopt);

  // These three are as of the last check or read_record().
  bool is_learning() const { return record_.is_learning; }
  bool is_output(const std::filesystem::path& file) const { return record_.is_output(file); }
  bool is_newer_than_record(const std::filesystem::path& file) const {
    return record_.since_ns != 0 && study::time_of_change(file) > record_.since_ns;
  }
  void read_record();

 private:
  using Listing = std::map<std::filesystem::path, study::FileState>;
  struct Package {
    bool is_whole = true;  // or else only the files beside a lone module
    bool was_reported = false;
    std::set<std::filesystem::path> folders;  // beside a lone module, which spells their names
  };
  using Packages = std::map<std::filesystem::path, Package>;

  void add_neighbours(Packages& packages);
  void add_package_of(const std::filesystem::path& module, Package kind, Packages& packages);
  void check_modules(const Found& found, bool has_counted_runs, Packages& packages);
  void check_module(const std::vector<study::ImportReport>& reports, bool has_counted_runs);
  bool may_hold_data(const std::filesystem::path& folder) const;
  void list_data(const std::filesystem::path& folder, bool is_whole, bool with_modules,
                 std::set<std::filesystem::path>& seen, Listing& data) const;
  uint64_t digest_in(const std::filesystem::path& top, const std::filesystem::path& file,
                     study::FileState state) const;
  void record_data(const std::filesystem::path& top, const Package& package, const Listing& data);
  void check_data(const std::filesystem::path& top, const Listing& data);
  void hold_what_was_left_alone(const std::filesystem::path& top, const Listing& data,
                                int64_t since_ns);
  void object(const std::string& file, const char* change);

  struct Module {
    study::FileState state;
    uint64_t digest = 0;
    bool finds_itself = false;
    std::set<std::filesystem::path>
        folders;  // beside it, if it finds itself and spells their names
  };
  const Module& read_module(const std::filesystem::path& file, study::FileState state);

  std::filesystem::path home_, study_dir_;
  Digest digest_;
  study::CodeRecord record_;
  std::map<std::filesystem::path, Module> modules_;
  std::map<std::filesystem::path, study::ImportReport> reports_;  // by their files
  std::set<std::filesystem::path> crowded_;                       // beside lone modules
  bool has_looked_ = false;
  Verdict verdict_;  // of the check that is under way
};

}  // namespace quorra::launcher
