// What the user's folders hold. Each is listed once, and what runs have added to it is
// left out, so that no run's output becomes another's input.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "launcher/result_lists.h"
#include "study/directory/trust.h"

namespace quorra::launcher {

struct Input {
  enum class Kind : uint8_t {
    kFile,
    kFolder,
    kLink,     // to another input of its list
    kShared,   // there can be no copy of it
    kCrowded,  // a large or hidden folder, which is a dead end unless the runs need it
    kAfar,     // so is anything in a list of links
  };
  Kind kind = Kind::kShared;
  std::string name;
  std::filesystem::path source;  // without links; or what a kLink says
  std::vector<Input> contents;
  bool are_neighbours = false;  // its contents
  // If they are crowded with series, whose names differ only in their digits: the other names.
  std::optional<std::vector<std::string>> besides_series;
};

// Everything here throws std::filesystem::filesystem_error or FileError.
class InputLists {
 public:
  enum class Extent : uint8_t {
    kWhole,
    kNeighbours,  // nothing names them, so folders among them may be kCrowded
    kLinks,       // all are kAfar; and a crowded folder has none
    kAllLinks,    // all are kAfar, however many
  };

  // Neighbours that are among `meant_to_be_shared` are so. One that is `withheld` is kCrowded.
  InputLists(const std::filesystem::path& study_dir, ResultLists& results,
             std::set<std::filesystem::path> meant_to_be_shared, std::filesystem::path withheld);

  // Whether it is there, and is no run's result.
  bool is_input(const std::filesystem::path& path);
  // A word may be meant as a program on the PATH, so a stranger's file must not make a path of it.
  bool may_be_planted(const std::filesystem::path& path) const {
    return trust_.may_be_planted(path);
  }
  // For a path that is an input. If it lies in `top`, which has no links and is mirrored too, a
  // link to anything there stays a link.
  const Input& list(const std::filesystem::path& path, Extent extent,
                    const std::filesystem::path& top = {});
  // The originals of the dead ends that runs have tried.
  std::set<std::filesystem::path>& missed() { return missed_; }
  // Each NAME of a ../NAME in the text of an input's small files.
  const std::set<std::string>& names_above(const Input& input);
  // For Collector::remark(): what has been left out since the last call.
  std::map<char, std::string> take_left_out() { return std::exchange(left_out_, {}); }

 private:
  void drop_results(const std::filesystem::path& folder, std::vector<std::string>& names);
  struct Walk;
  void list_into(Input& folder, Walk& walk, size_t& room, bool are_neighbours);
  bool is_never_copied(const std::filesystem::path& path) const;

  std::filesystem::path runs_;
  study::Trust trust_;
  ResultLists& results_;
  std::map<char, std::string> left_out_;
  std::set<std::filesystem::path> meant_to_be_shared_;
  std::filesystem::path withheld_;
  std::set<std::filesystem::path> missed_;
  std::map<std::filesystem::path, bool> inputs_;
  std::map<std::tuple<std::string, Extent, std::string>, Input> lists_;
  std::map<const Input*, std::set<std::string>> names_above_;
};

// Whether it is a virtual environment of Python's, or conda's.
bool is_environment(const std::filesystem::path& folder);

// Adds each NAME of a ../NAME.
void find_names_above(std::string_view text, std::set<std::string>& names);

// Up to `most` bytes, or none if it cannot be read.
std::string start_of(const std::filesystem::path& file, size_t most);

// The start of a file that may hold settings, or nothing if it is no text.
std::string settings_in(const std::filesystem::path& file);

// Whether it is `folder` or lies in it, by their spelling.
bool is_within(const std::filesystem::path& path, const std::filesystem::path& folder);

}  // namespace quorra::launcher
