// What a study knows of the user's packages that its runs use where they lie. The launchers keep
// the record, and a solver checks itself against it before its run can count. Only the times of
// files are compared, and never a machine's clock. See journal/packages-in-place.md.
// Calls throw FileError.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "platform/base/codec.h"

namespace quorra::study {

struct CodeRecord {
  struct File {
    std::string path;
    uint64_t digest = 0;
    std::string package;  // whose data it is; empty for a module that a solver has reported
    QUORRA_FIELDS(path, digest, package)
    bool operator==(const File&) const = default;
  };

  int64_t since_ns = 0;     // when it was begun, or the user last gave --same-model
  bool is_learning = true;  // the first job has yet to end, so a new file is probably a run's
  std::vector<File> files;  // in the order of their paths
  std::vector<std::string> packages;  // whose data has been recorded; and see is_unsure()
  std::vector<std::string> outputs;   // the kinds of file that the runs make there
  QUORRA_FIELDS(since_ns, is_learning, files, packages, outputs)
  bool operator==(const CodeRecord&) const = default;

  // Nothing if there is none, or it is damaged.
  static std::optional<CodeRecord> read(const std::filesystem::path& study_dir);
  // Writes one that begins now, and keeps only the outputs of any earlier one.
  static CodeRecord begin(const std::filesystem::path& study_dir);
  void write(const std::filesystem::path& study_dir) const;

  // Of a folder beside a lone module, which may compute its name. A change there is one of the
  // model only if the file is then read.
  bool is_unsure(const std::filesystem::path& package) const;
  void note_as_unsure(const std::filesystem::path& package) { packages.push_back(package / "."); }

  const File* find(const std::string& path) const;
  void add(File file);
  // Whether recorded data in the same folder has the same suffix, so a wildcard would take both.
  bool has_data_like(const std::filesystem::path& file) const;
  // Whether it has recorded data, no module and no kind of output. Then any new file may be read.
  bool holds_only_data(const std::filesystem::path& folder) const;
  // One of `outputs`; or empty, if it is no output.
  std::string kind_of_output(const std::filesystem::path& file) const;
  bool is_output(const std::filesystem::path& file) const { return !kind_of_output(file).empty(); }
  // From now on files like it are outputs: those in the first folder on its way that has no
  // recorded file; or else those with its suffix, if no data has that; or else its series.
  void learn_output(const std::filesystem::path& file, const std::filesystem::path& package);
  // As result-7.csv makes result-8.csv an output.
  void learn_series(const std::filesystem::path& file);
};

bool is_numbered(const std::filesystem::path& file);
// By its last name: a hidden file, a cache, a log or a README. A folder may be such too.
bool is_never_data(const std::filesystem::path& path);

// A module that a solver has imported, and that the record lacked or that had been written since.
struct ImportReport {
  std::string path;
  uint64_t digest = 0;
  int64_t since_ns = 0;  // of the record at that time
  bool is_late = false;  // so the attempt did not count
  QUORRA_FIELDS(path, digest, since_ns, is_late)
};
std::filesystem::path import_reports_in(const std::filesystem::path& study_dir);
uint64_t digest_of_module(const std::filesystem::path& file);
// When it was last written, renamed or given other permissions. Nothing if it is not there.
std::optional<int64_t> time_of_change(const std::filesystem::path& file);

// For each MPI rank's finish and save. `modules` are the files that it has imported, less those
// that are installed. Throws UserError if the attempt must not count, after note_changed_code().
void check_code_was_recorded(const std::filesystem::path& study_dir,
                             const std::filesystem::path& work_dir, uint32_t claim,
                             const std::vector<std::string>& modules, bool is_first_rank);

}  // namespace quorra::study
