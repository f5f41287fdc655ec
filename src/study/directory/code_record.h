// What a solver needs of the model's record, to check the files that it uses where they lie before
// its run can count. The ledger has the record, and each launcher writes this from that. Only the
// times of files are compared, and never a machine's clock. See journal/packages-in-place.md.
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
    int64_t changed_ns = 0;  // when the launcher last compared it; zero unless it is surely data
    QUORRA_FIELDS(path, changed_ns)
    bool operator==(const File&) const = default;
  };
  struct Folder {
    std::string path;
    bool is_whole = true;    // or else only the files beside a lone module
    bool is_unsure = false;  // a new file there matters only once it has been read
    QUORRA_FIELDS(path, is_whole, is_unsure)
    bool operator==(const Folder&) const = default;
  };

  int64_t since_ns = 0;     // when it was begun, or the user last gave --same-model
  bool is_new = true;       // no counted run's job has ended yet
  std::vector<File> files;  // in the order of their paths
  std::vector<Folder> packages;
  std::vector<std::string> passed_over;  // in those, as being no input; in order
  std::vector<std::string> results;      // each is a series_of() the runs' files there
  std::vector<std::string> unwritten;    // scripts spell these paths, and no run may write there
  QUORRA_FIELDS(since_ns, is_new, files, packages, passed_over, results, unwritten)
  bool operator==(const CodeRecord&) const = default;

  // Nothing if there is none, or it is damaged.
  static std::optional<CodeRecord> read(const std::filesystem::path& study_dir);
  void write(const std::filesystem::path& study_dir) const;

  const File* find(const std::string& path) const;
  bool is_result(const std::filesystem::path& file) const;
};

// The path without the digits of its last name. A folder's has a slash after it.
std::string series_of(const std::filesystem::path& path, bool is_folder = false);
// The numbers in the path of a file below `package`, each with the series that has it.
std::vector<std::pair<std::string, std::string>> numbers_in(const std::filesystem::path& file,
                                                            const std::filesystem::path& package);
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
