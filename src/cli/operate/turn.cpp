#include "cli/operate/turn.h"

#include <fmt/core.h>

#include <algorithm>
#include <condition_variable>
#include <random>
#include <thread>

#include "platform/os/files.h"
#include "platform/os/held_folder.h"
#include "platform/os/process_id.h"
#include "study/directory/spare.h"
#include "study/directory/trust.h"

namespace quorra::cli {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr std::string_view kPrefix = "turn-of-";
constexpr auto kFirstPatience = 10s;
constexpr auto kLongestPause = 200ms;
constexpr auto kBeat = 2s;
constexpr auto kPoll = 20ms;

// Lets a command take as long as it needs over its turn, where others can see its lock. One that is
// suspended keeps that too, so the holder shows in the file that it runs, or loses the file.
class SetupLock {
 public:
  explicit SetupLock(const fs::path& file) : lock_(take(file)) {
    heart_ = std::jthread([file](const std::stop_token& stop) {
      std::mutex mutex;
      std::unique_lock waiting(mutex);
      std::condition_variable_any never;
      while (!never.wait_for(waiting, stop, kBeat, [&] { return stop.stop_requested(); }))
        FileLock::write_note(file, fmt::format("{:20}\n", Clock::now().time_since_epoch().count()));
    });
  }

 private:
  static FileLock take(const fs::path& file) {
    std::string note;
    for (Clock::time_point changed = Clock::now();; std::this_thread::sleep_for(kPoll)) {
      if (std::optional<FileLock> lock = FileLock::try_take(file)) return std::move(*lock);
      const std::string before = std::exchange(note, FileLock::examine(file).note);
      if (note != before) changed = Clock::now();
      if (Clock::now() - changed < kFirstPatience) continue;
      remove_file(file);
      changed = Clock::now();
    }
  }

  const FileLock lock_;
  std::jthread heart_;
};

// No UserError, so that nothing which puts up with a failed write can swallow it.
struct Overtaken {};

class Turn {
 public:
  explicit Turn(const fs::path& study_path)
      : study_path_(study_path),
        file_(study_path / study::Entry::kLocks /
              fmt::format("{}{}", kPrefix, ProcessId::own().text())) {}
  Turn(const Turn&) = delete;
  ~Turn() { give_up(); }

  // Each makes its own file before it looks for others, so of any two at least one sees the other.
  void take(Clock::duration patience) {
    std::map<fs::path, Clock::time_point> first_seen;
    const auto is_in_the_way = [&](const fs::path& file) {
      const auto owner = ProcessId::parse(file.filename().string().substr(kPrefix.size()));
      const Clock::time_point since = first_seen.try_emplace(file, Clock::now()).first->second;
      return owner && !owner->has_ended() && Clock::now() - since < patience;
    };
    for (std::random_device random;;
         std::this_thread::sleep_for(random() % kLongestPause.count() * 1ms)) {
      const std::vector<fs::path> before = others();
      std::erase_if(first_seen,
                    [&](auto& seen) { return !std::ranges::count(before, seen.first); });
      if (std::ranges::count_if(before, is_in_the_way) > 0) continue;
      create_empty_file(file_);
      const std::vector<fs::path> overdue = others();
      if (std::ranges::none_of(overdue, is_in_the_way)) return fence(overdue);
      give_up();
    }
  }

  void check() const {
    if (!is_there_now(file_)) throw Overtaken();
  }

 private:
  std::vector<fs::path> others() const {
    std::vector<fs::path> files = list_folder(file_.parent_path());
    std::erase_if(files, [&](const fs::path& file) {
      return file == file_ || !file.filename().string().starts_with(kPrefix);
    });
    return files;
  }

  // A write whose check has passed has its draft already, and cannot land without that.
  void fence(const std::vector<fs::path>& overdue) const {
    using study::Entry;
    std::ranges::for_each(overdue, remove_file);
    std::vector<fs::path> drafts;
    for (const fs::path& folder :
         {study_path_, study_path_ / Entry::kSpare, study_path_ / Entry::kWitness,
          study_path_ / Entry::kRoster, study::spare_of(study_path_, Entry::kRoster)}) {
      std::ranges::copy_if(list_folder(folder), std::back_inserter(drafts), WriteGuard::is_draft);
    }
    check();  // or they may be a successor's
    std::ranges::for_each(drafts, remove_file);
  }

  void give_up() const {
    std::error_code left_to_expire;
    fs::remove(reach(file_), left_to_expire);
  }

  const fs::path study_path_;
  const fs::path file_;
};

}  // namespace

void take_turn(const fs::path& path, const std::function<void()>& work) {
  // The patience grows, or two slow commands could overtake each other for ever.
  for (Clock::duration patience = kFirstPatience;; patience *= 4) {
    const study::HeldStudy held = study::take_directory(path);
    const SetupLock lock(path / study::Entry::kLocks / "setup");
    Turn turn(path);
    const WriteGuard guard([&] { turn.check(); });
    try {
      turn.take(patience);
      try {
        return work();
      } catch (const UserError&) {
        turn.check();  // the successor's work may be the cause
        throw;
      }
    } catch (const Overtaken&) {
      if (!FolderOnTrial(path)) throw UserError(path.string() + " has been deleted or moved.");
      fmt::print(stderr, "Another command has overtaken this one, which begins again.\n");
    }
  }
}

}  // namespace quorra::cli
