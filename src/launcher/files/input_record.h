// The files of a model that are found as the study goes, each by name and digest. The ledger has
// the record, so it is the same on every host. See journal/one-record-of-the-model.md.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <string>

namespace quorra::launcher {

class InputRecord {
 public:
  // The first letter of an entry's name. A space and a path follow it.
  enum class Kind : char {
    kInput = 'i',     // runs use it where it lies
    kLarge = 'l',     // likewise, but its digest is of its size, its time and a sample
    kModule = 'm',    // a solver has reported it
    kNearby = 'n',    // it lies where runs may look, so a change matters once the file is read
    kCopy = 'c',      // attempts get a copy, so a change matters once they use that
    kOwn = 'o',       // a counted run was given it for its number or its row
    kPlace = 'p',     // a path whose inputs have been recorded. Its number is a Place
    kSpelt = 's',     // likewise, an absolute path in a script
    kSearched = 'y',  // a folder on Python's path
    kResults = 'r',   // a series of files that the runs write in a package
    kFact = 'f',      // one of the names below
  };
  enum Place : uint64_t { kUsedInPlace = 1, kCopied, kUnsure };
  static constexpr char kBeginning[] = "/beginning";  // a time of change, in nanoseconds
  static constexpr char kFirstJob[] = "/first-job";   // a counted run's job has ended

  using Entries = std::map<std::string, uint64_t>;
  // Records them as api::record_files() does, and returns all that the ledger then has.
  using Send = std::function<Entries(const Entries& news, bool replaces)>;

  // `home` is the real path of the study file's folder.
  explicit InputRecord(std::filesystem::path home) : home_(std::move(home)) {}
  const std::filesystem::path& home() const { return home_; }

  // Without this, changes stay in memory.
  void send_with(Send send) { send_ = std::move(send); }
  bool is_sent() const { return bool(send_); }
  // What the ledger has. Changes that have not been sent are kept.
  void take(Entries entries);
  const Entries& taken() const { return taken_; }
  // Where another launcher was the first to add an entry, its digest holds from now on.
  void send();

  // Paths are absolute.
  const std::map<std::string, uint64_t>& all(Kind kind) const { return by_path_[kind]; }
  std::optional<uint64_t> find(Kind kind, const std::string& path) const;
  // Unless it is there, or the digest is zero. What is in the study file's folder moves with that,
  // and so does a file outside which `is_relative`.
  void add(Kind kind, const std::string& path, uint64_t digest, bool is_relative = false);
  // Of one that is there. Zero removes it.
  void replace(Kind kind, const std::string& path, uint64_t digest);

 private:
  void index(const std::string& name, uint64_t digest);

  std::filesystem::path home_;
  Send send_;
  Entries taken_, added_, replaced_;
  mutable std::map<Kind, std::map<std::string, uint64_t>> by_path_;
  std::map<std::pair<Kind, std::string>, std::string> names_;
};

}  // namespace quorra::launcher
