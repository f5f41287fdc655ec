// Every attempt has a true copy of each input, since programs such as gzip and find treat a link,
// hard or symbolic, differently from a file. See journal/large-inputs.md.
#pragma once

#include <atomic>
#include <filesystem>
#include <string>
#include <vector>

namespace quorra::launcher {

// Everything here throws std::filesystem::filesystem_error or FileError.

// The copy keeps its original's holes, and its time, or else make and `quorra feed` would take it
// for new. Only the user may read one that `is_private`.
void copy_input(const std::filesystem::path& from, const std::filesystem::path& to,
                bool is_private = false);

class RoomForCopies {
 public:
  // `at_once` is how many more attempts are expected to need copies at the same time.
  RoomForCopies(std::filesystem::path runs, size_t at_once)
      : runs_(std::move(runs)), at_once_(at_once) {}

  // Throws UserError if the disk has no room for so many copies of these files, and of some
  // other bytes.
  void check(const std::vector<std::string>& originals, uint64_t other_bytes);
  // How many attempts may have their copies at once, with those that are finishing.
  size_t most_trees() const { return most_trees_; }
  // Whether any attempt's copies have been large enough to be checked.
  bool is_scarce() const { return approved_bytes_ > kAlwaysAffordable; }
  // How many bytes all the attempts together may spend on files that no run is known to use.
  uint64_t for_the_unwanted();

 private:
  static constexpr uint64_t kAlwaysAffordable = 64 << 20;

  const std::filesystem::path runs_;
  const size_t at_once_;
  std::atomic<uint64_t> approved_bytes_ = kAlwaysAffordable;
  std::atomic<size_t> most_trees_ = SIZE_MAX;
  std::atomic<uint64_t> unwanted_bytes_ = 0;  // judged once, so that trees keep their shape
};

}  // namespace quorra::launcher
