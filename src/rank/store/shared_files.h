#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "rank/store/inherited_files.h"

namespace quorra::rank {

// The accounts of the log files that a rank's shards share (journal/shared-append.md). A file goes
// only when nobody holds or protects it. Until then, its bytes that no shard holds are waste.
// Thread-safe, and never blocks.
class SharedFiles {
 public:
  static constexpr std::string_view kPrefix = "shard-all-";
  static bool is_shared(std::string_view name) { return name.starts_with(kPrefix); }

  struct Choice {
    std::string name;
    uint64_t held_bytes = 0;
  };

  explicit SharedFiles(const InheritedFiles& inherited) : inherited_(inherited) {}

  // Whoever adds or resumes a file holds it, and must call finish(). One that is protected may be
  // added again.
  void add(const std::string& name);
  // False if it must not be appended to any more.
  bool resume(const std::string& name);
  void finish(const std::string& name, uint64_t file_bytes);
  void close(const std::string& name);

  // A shard holds so many more bytes, and is a new holder or not. False if the file is going.
  bool hold(const std::string& name, uint64_t bytes, bool new_holder);
  void release(const std::string& name, uint64_t bytes, bool all);
  // It has records of a shard that has left the rank, which a restart would bring back.
  void condemn(const std::string& name);

  uint64_t waste() const;
  size_t count() const;
  // By file, the bytes in which every record has been given to its shard.
  std::map<std::string, uint64_t> finished_bytes() const;
  bool is_held(const std::string& name) const;
  // Closes and returns the file whose records are best moved out, if one is condemned or there is
  // too much waste. Those that have been chosen before, and are still here, come last.
  std::optional<Choice> choose_to_empty(uint64_t allowed_waste, bool or_condemned);
  // The files that nobody holds, or ever will again. They are waste until they are forgotten.
  std::vector<std::string> take_unheld();
  void forget(const std::string& name);

 private:
  struct Account {
    uint64_t bytes = 0;
    uint64_t held_bytes = 0;
    size_t holders = 0;
    size_t times_chosen = 0;
    bool open = true;
    bool condemned = false;
    bool going = false;

    // Records are held a moment before finish() counts them.
    uint64_t waste() const { return bytes - std::min(bytes, held_bytes); }
  };

  Account* find(const std::string& name);  // under mutex_

  const InheritedFiles& inherited_;
  mutable std::mutex mutex_;
  std::map<std::string, Account> accounts_;
};

}  // namespace quorra::rank
