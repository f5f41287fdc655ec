// Which files in the user's folders are runs' results. A folder that results are moved into has a
// hidden list of them, so that it holds for every study. Any thread may call anything here. Calls
// throw FileError or std::filesystem::filesystem_error.
#pragma once

#include <array>
#include <atomic>
#include <chrono>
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
  // They are on the disk when it returns. Any thread may call it.
  void append(const std::filesystem::path& folder, const std::string& lines);
  // The whole lines that it has not yet given. Only one thread at a time may call this.
  // None unless it is a file of a user whom `trust` has.
  std::vector<std::string> news_in(const std::filesystem::path& log, const study::Trust& trust);

 private:
  static constexpr uint64_t kFailed = UINT64_MAX;  // a second sync would not report the loss

  std::mutex writing_, syncing_;
  std::string own_name_;
  std::atomic<uint64_t> written_ = 0;                 // appends, to all the files
  std::map<std::filesystem::path, uint64_t> synced_;  // how many of those, for each file
  std::map<std::filesystem::path, size_t> read_bytes_;
};

// Paths have no links, except in their last part.
class ResultLists {
 public:
  ResultLists(const study::Study& study, const std::filesystem::path& study_dir,
              const Credentials& credentials);

  struct Result {
    std::filesystem::path path;
    std::filesystem::path now_at;
  };
  // Before they are moved to those paths, which lie somewhere within `folder`.
  void add(const std::filesystem::path& folder, const std::vector<Result>& results,
           bool are_scratch = false);
  // Another run has written other bytes under these names. Which run's are there is chance, so no
  // study is given them.
  void note_scratch(const std::filesystem::path& folder,
                    const std::vector<std::filesystem::path>& paths);
  // Erases this study's results, and the unchanged ones of any with the same name, file or command.
  // Returns one of the latter, if there is any.
  std::filesystem::path drop_results(const std::filesystem::path& folder,
                                     std::vector<std::string>& names);
  // Reads what is new in the lists that may have something in this folder. True if anything is.
  bool refresh(const std::filesystem::path& folder);
  // Whether this is what another study has put there, as far as the lists have been read.
  bool is_of_another_study(const std::filesystem::path& path, const std::filesystem::path& now_at);
  // Where such a result, somewhere within `folder`, is kept once this study has replaced it.
  std::filesystem::path place_for_replaced(const std::filesystem::path& folder,
                                           const std::filesystem::path& result) const;

  const study::Trust& trust() const { return trust_; }

 private:
  enum class Owner : uint8_t { kUs, kKin, kOther };
  struct Entry {
    Owner owner;
    study::FileState state;
    uint64_t digest = 0;  // of a file, if its list has that
    bool is_scratch = false;
    bool matches(const std::filesystem::path& found) const;
  };
  bool has_only_results(const std::filesystem::path& folder);
  bool is_result(const std::filesystem::path& path, std::filesystem::path& earlier);
  bool is_own(uint64_t mark);

  std::array<uint64_t, 4> marks_;    // of this very study; and of its name, file and command
  std::filesystem::path own_marks_;  // a restore changes the first, so each is kept in this folder
  std::map<uint64_t, bool> is_own_;
  study::Trust trust_;
  Logs logs_;
  std::recursive_mutex mutex_;
  std::unordered_map<std::string, std::vector<Entry>> entries_;
  std::unordered_map<std::string, std::chrono::steady_clock::time_point> next_looks_;
};

}  // namespace quorra::launcher
