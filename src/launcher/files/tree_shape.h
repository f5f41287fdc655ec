// What a tree is made of, and how one is brought to that shape with the fewest changes, whatever it
// held before. See journal/handed-on-trees.md.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "study/directory/shared_inputs.h"

namespace quorra::launcher {

// A spot is where something is in a tree, as an absolute path. The top is "/".
struct Piece {
  enum class Type : uint8_t {
    kFolder,
    kLink,
    kDeadEnd,  // a relative `text` leads through the tree's door
    kAlias,    // another name for the dead end at the spot `text`
    kCopy,     // of the original `text`
  };
  std::string spot;
  Type type = Type::kFolder;
  std::string text;
  mode_t mode = 0;
  study::FileState state;   // of the original
  bool is_watched = false;  // a folder whose time of access is to show a listing
  bool is_private = false;  // a copy that only the user may read
  bool is_own = false;      // to one attempt, so no other is given it
  uint64_t inode = 0;       // unless it is zero, the copies that have the same are one file
  bool operator==(const Piece&) const = default;
};

// Sorted by spot, so each folder comes before its contents.
using Shape = std::vector<Piece>;

// One thread at a time may use it. Calls throw FileError or std::filesystem::filesystem_error.
class ShapedTree {
 public:
  // Neither path need exist yet.
  ShapedTree(std::filesystem::path top, std::filesystem::path door)
      : top_(std::move(top)), door_(std::move(door)) {}

  const std::filesystem::path& top() const { return top_; }
  const std::filesystem::path& door() const { return door_; }
  void move_to(const std::filesystem::path& top);

  // Afterwards it holds these pieces and nothing else, as if they had all just been made. Unless it
  // `is_for_a_job`, it lacks those that are one attempt's own.
  void give(std::shared_ptr<const Shape> shape, bool is_for_a_job);
  // Instead of give(), it removes nothing, and makes all the pieces but those that are `left`. Of
  // those, it watches the folders for which that says true.
  void complete(Shape shape, const std::map<std::string, bool>& left);
  // The spots of all that is no longer as give() left it, but not of what lies within those.
  // The next give() relies on this look.
  std::vector<std::string> strays();
  // Whether it has been made as a dead end of its own, since the file system refused a hard link.
  bool is_apart(const Piece& alias) const;

 private:
  struct Stamp {
    uint64_t self = 0;      // it changes with the piece. Zero if that may go unseen
    uint64_t contents = 0;  // of a folder: likewise, with the names in it
    uint64_t marks = 0;     // and with its extended attributes, such as an access list
  };
  struct Survey {
    std::vector<bool> is_intact, was_used;
    std::set<std::string> changed_folders;
    std::vector<std::string> strays;
  };
  Survey survey() const;
  Survey recall_or_survey();
  uint64_t make(const Piece& piece) const;
  void make_copies(const std::vector<size_t>& copies);
  void add_other_names(std::vector<size_t>& copies, std::set<std::string>& changed);
  void join_names(const std::vector<size_t>& copies);
  void show_changes(const std::set<std::string>& folders);
  std::filesystem::path at(const std::string& spot) const { return top_.native() + spot; }

  std::filesystem::path top_, door_;
  std::shared_ptr<const Shape> shape_ = std::make_shared<Shape>();
  std::vector<Stamp> stamps_;  // for each piece
  std::optional<Survey> looked_;
  std::chrono::steady_clock::time_point spare_since_;
  std::set<std::string> shown_;  // the folders whose times have changed since the last job
};

// A tree's top has this with its path, if some folders have short names. `quorra feed` reads both.
constexpr char kNoteOfHome[] = ".quorra-home";
constexpr char kLikenesses[] = ".quorra-inputs";  // each file's size and time

}  // namespace quorra::launcher
