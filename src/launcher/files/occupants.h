// Which of this machine's other processes are in a tree. Only the user's own can be seen.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <filesystem>
#include <map>
#include <optional>
#include <vector>

namespace quorra::launcher {

struct Occupant {
  pid_t pid = 0;
  std::filesystem::path place;  // its current folder, or something that it has open
  bool is_folder = true;
};
// `folder` is a real path. A process whose current folder is inside is listed for that alone.
std::vector<Occupant> occupants_of(const std::filesystem::path& folder);

// For a job's watcher. Nothing says who has listed a folder, so a listing can be a visitor's only
// while there is one. See journal/looks.md.
class Visitors {
 public:
  static constexpr auto kBetweenLooks = std::chrono::seconds(1);

  // A visitor comes by the `link` to the work directory, or walks down from the tree's `top`.
  Visitors(const std::filesystem::path& link, const std::filesystem::path& top);

  // Call it at least as often as kBetweenLooks.
  void look();
  // Whether one has just come in, or is inside and has just done something.
  bool are_about();

 private:
  using Clock = std::chrono::steady_clock;
  bool has_anyone_come();
  bool was_seen_lately() const;

  std::filesystem::path top_;
  std::map<std::filesystem::path, int64_t> last_uses_;  // of each way in
  std::map<pid_t, std::string> inside_;                 // with what each had done at the last look
  Clock::time_point seen_;
  std::optional<Clock::time_point> search_at_;  // for those who are inside
};

}  // namespace quorra::launcher
