#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <set>

namespace quorra::launcher {

// What a launcher has learnt of the places near a script that nothing names. Each is a dead end
// until a run tries it. Where that cannot be told, a run would count without its input, so there
// are no dead ends: the first few are copied, and the rest are shared. See
// journal/work-directories.md.
class UnnamedPlaces {
 public:
  // `original` is that of a study::DeadEnd which a run has tried.
  void note_missed(const std::filesystem::path& original) { missed_.insert(original); }
  bool was_missed(const std::filesystem::path& original) const {
    return missed_.contains(original);
  }

  void give_up_dead_ends();
  bool are_dead_ends() const { return are_dead_ends_; }
  // Whether it is among the few. The first answer stands.
  bool has_room_for(const std::filesystem::path& original);

 private:
  std::set<std::filesystem::path> missed_;
  bool are_dead_ends_ = true;
  uintmax_t room_ = 8 << 20;  // in bytes
  std::map<std::filesystem::path, bool> fits_;
};

}  // namespace quorra::launcher
