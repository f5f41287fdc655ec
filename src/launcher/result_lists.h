// Which files in the user's folders are runs' results. A folder that results are moved into has a
// hidden list of them, so that it holds for every study. Any thread may call anything here. Calls
// throw FileError or std::filesystem::filesystem_error.
#pragma once

#include <array>
#include <filesystem>
#include <functional>
#include <map>
#include <mutex>
#include <unordered_map>

#include "platform/os/credentials.h"
#include "study/directory/shared_inputs.h"
#include "study/directory/trust.h"
#include "study/study.h"

namespace quorra::launcher {

constexpr char kResultLists[] = ".quorra-results";

// Lines that end with a zero byte. Each writer has a log of its own in a folder, since NFS cannot
// append for several.
class Logs {
 public:
  // They are on the disk when it returns.
  void append(const std::filesystem::path& folder, const std::string& lines);
  // The whole lines that it has not yet given. Only one thread at a time may call this.
  std::vector<std::string> news_in(const std::filesystem::path& log);

 private:
  std::mutex appending_;
  std::string own_name_;
  std::map<std::filesystem::path, size_t> read_bytes_;
};

// Paths have no links, except in their last part.
class ResultLists {
 public:
  ResultLists(const study::Study& study, const std::filesystem::path& study_dir,
              const Credentials& credentials);

  struct Result {
    std::filesystem::path path;
    study::FileState state;
  };
  // Before they are moved to those paths, which lie somewhere within `folder`.
  void add(const std::filesystem::path& folder, const std::vector<Result>& results);
  // Erases this study's results, and the unchanged ones of any with the same name, file or command.
  // Returns one of the latter, if there is any.
  std::filesystem::path drop_results(const std::filesystem::path& folder,
                                     std::vector<std::string>& names);
  // Reads what is new in the lists that may have something in this folder. True if anything is.
  bool refresh(const std::filesystem::path& folder);
  // Whether this is what another study has put there, as far as the lists have been read.
  bool is_of_another_study(const Result& result);

  // Zeros for all but regular files.
  static study::FileState state_of(const std::filesystem::path& path);

 private:
  enum class Owner : uint8_t { kUs, kKin, kOther };
  struct Entry {
    Owner owner;
    study::FileState state;
    bool matches(study::FileState found) const;
  };
  bool is_result(const std::filesystem::path& path, std::filesystem::path& earlier);

  std::array<uint64_t, 4> marks_;  // of this very study; and of its name, file and command
  study::Trust trust_;
  Logs logs_;
  std::recursive_mutex mutex_;
  std::unordered_map<std::string, std::vector<Entry>> entries_;
};

// Makes kResultLists in the folder, for whoever may write that, and returns it.
std::filesystem::path make_lists_in(const std::filesystem::path& folder);

}  // namespace quorra::launcher
