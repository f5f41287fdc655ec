#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "platform/env/disk.h"
#include "study/ids.h"

namespace quorra::rank {

// What the name of a log, checkpoint, archive or handoff tells.
struct FileName {
  enum class Kind { kOfOneShard, kShared, kDraft, kHandoff };
  static constexpr std::string_view kDraftSuffix = "new.checkpoint";

  // Nothing for any other file.
  static std::optional<FileName> parse(const std::string& name);

  Kind kind = Kind::kOfOneShard;
  ShardId shard = 0;
  uint64_t serial = 0;
};

// Tells the files that this process has made from those that earlier ones left. A file system may
// give a stale size or listing for a while, and on every copy at once. So an inherited file may
// hold more than has been seen, and nobody removes it, or writes to it, until release().
// Thread-safe. See journal/inherited-files.md.
class InheritedFiles {
 public:
  struct Sighting {
    std::string name;
    uint64_t bytes = 0;
  };

  // A start has found this file, with so many bytes.
  void note(const std::string& name, uint64_t bytes);
  // For a file that is about to be made. False if the name is known to be taken.
  bool claim(const std::string& name);
  // The file is gone.
  void forget(const std::string& name);

  bool protects(const std::string& name) const { return seen_bytes(name).has_value(); }
  // Whether whoever read so much of the file has had all that anybody has seen of it.
  bool is_all(const std::string& name, uint64_t bytes) const { return bytes >= seen_bytes(name); }
  // The files that were unknown until now, and the protected ones that have grown. Blocks.
  std::vector<Sighting> look(Disk& disk);
  // The study no longer needs anything that has not been seen. Not during a look().
  void release();
  bool is_released() const;

 private:
  std::optional<uint64_t> seen_bytes(const std::string& name) const;

  mutable std::mutex mutex_;
  // Every file that is known, with the greatest size that it has shown if it is protected.
  std::map<std::string, std::optional<uint64_t>> files_;
  bool released_ = false;
};

}  // namespace quorra::rank
