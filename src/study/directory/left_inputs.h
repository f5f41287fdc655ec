// A continued run's job must leave each input as the run's earlier jobs left it. The launcher notes
// how that was, and the solver's library compares it before the run can count.
//
// Here `work_dir` is runs/RUN/ATTEMPT. Calls throw FileError or filesystem_error.
#pragma once

#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "platform/base/codec.h"

namespace quorra::study {

// In runs/RUN. It has a few notes for each job, and goes when the run has counted.
constexpr char kJobNotes[] = ".jobs";
constexpr char kExpectedNote[] = "expected";  // LeftInputs. Every job that may be continued has one
constexpr char kAttachedNote[] = "attached";  // see Attachment
constexpr char kUnlikeNote[] = "unlike";      // the input for which finish has refused the job
std::filesystem::path note_of_job(const std::filesystem::path& work_dir, const char* kind);

struct LeftInputs {
  static constexpr uint64_t kAbsent = 0, kAnything = 1, kNoFile = 2, kAnyMatch = 3;
  struct Input {
    std::string path;  // from the work directory
    uint64_t digest = kAbsent;
    QUORRA_FIELDS(path, digest)
  };
  std::string tree;           // the job's own, whose path an input may spell
  std::vector<Input> inputs;  // sorted by path
  QUORRA_FIELDS(tree, inputs)

  std::optional<uint64_t> find(const std::string& path) const;
  // Unless it has that path already.
  void add(const std::string& path, uint64_t digest);
  // Any file of that name will do, or of a name that differs from it only in its numbers.
  void add_series(const std::string& path);
  // Of a file's bytes or a link's text, without the mentions of `tree`.
  uint64_t digest_of(const std::filesystem::path& path) const;
  // Empty if all are as they were left.
  std::string first_unlike(const std::filesystem::path& work_dir) const;
};

// What a job has made before it first attaches is its preparation.
struct Attachment {
  int64_t time_ns = 0;
  std::set<std::string> names;  // at the top of its work directory then

  // Nothing if the job has not attached.
  static std::optional<Attachment> of(const std::filesystem::path& work_dir);
};
// For the first rank, before it attaches.
void note_attach(const std::filesystem::path& work_dir);
// For the first rank's finish. Throws UserError if the attempt must not count.
void check_inputs_are_as_left(const std::filesystem::path& work_dir);

}  // namespace quorra::study
