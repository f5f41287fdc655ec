#include "cluster/roster/node_lock.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <condition_variable>
#include <sstream>

#include "platform/os/held_folder.h"

namespace quorra::cluster {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr auto kBeat = 1s;
constexpr auto kLongestSilence = 3s;
constexpr auto kPoll = 50ms;
// Long enough not to hinder the deletion of a whole study.
constexpr auto kWaitBeforeRetaking = 350ms;
constexpr int kMostRefusals = 3;
// Each note covers the last, so the file needs no more room once it has had one.
constexpr size_t kNoteWidth = 127;

// In place of the holder, once a watch has found that silent.
constexpr std::string_view kSilent = "silent";

// The last word of every note.
std::string machine_here() { return fmt::format("{:016x}", checksum(bytes_of(host_name()))); }

std::string machine_in(const std::string& note) {
  std::istringstream words(note);
  std::string last;
  for (std::string word; words >> word;) last = word;
  return last;
}

std::chrono::milliseconds time_of_day() {
  return std::chrono::duration_cast<std::chrono::milliseconds>(
      std::chrono::system_clock::now().time_since_epoch());
}

void write_note(const fs::path& file, const std::string& note) {
  FileLock::write_note(file, fmt::format("{:{}}\n", note, kNoteWidth));
}

// A holder that a lock's file names, and that may be running.
struct Claim {
  ProcessId process;
  std::chrono::milliseconds last_beat;
  bool certain;  // it runs on this machine, and this is its very file
  std::string note;
};

std::optional<Claim> claim_in(const FileLock::Facts& facts) {
  std::string name;
  uint64_t device = 0, inode = 0, time = 0;
  if (!(std::istringstream(facts.note) >> name >> device >> inode >> time)) return std::nullopt;
  const std::optional<ProcessId> process = ProcessId::parse(name);
  if (!process || process->has_ended()) return std::nullopt;
  // A copy of the file names the original's holder. Through another mount, the device differs.
  if (process->is_here() && inode != facts.inode) return std::nullopt;
  return Claim{*process, std::chrono::milliseconds(time & INT64_MAX),
               process->is_here() && device == facts.device, facts.note};
}

std::optional<Claim> claim_on(const fs::path& file) { return claim_in(FileLock::examine(file)); }

bool discard_if_damaged(const fs::path& file) {
  return NodeLock::is_merely_damaged(file) && ::unlink(reach_name(file).c_str()) == 0;
}

}  // namespace

std::unique_ptr<NodeLock> NodeLock::try_take(const study::StudyDirectory& directory,
                                             const fs::path& file,
                                             std::function<void()> on_displaced) {
  const LockWatch watch({file});
  FileLock::examine(file);  // so that a file which cannot be read is named, and not taken for held
  if (watch.is_held_by_a_node(file)) return nullptr;
  std::optional<FileLock> lock = FileLock::try_take(file);
  if (!lock) return nullptr;
  return std::unique_ptr<NodeLock>(
      new NodeLock(directory, file, std::move(*lock), std::move(on_displaced)));
}

NodeLock::NodeLock(study::StudyDirectory directory, fs::path file, FileLock lock,
                   std::function<void()> on_displaced)
    : directory_(std::move(directory)),
      file_(std::move(file)),
      lock_(std::move(lock)),
      on_displaced_(std::move(on_displaced)) {
  const FileLock::Facts facts = FileLock::examine(file_);
  inherited_ = facts.note;
  beat(facts);
  keeper_ = std::jthread([this](const std::stop_token& stop) { keep(stop); });
}

NodeLock::~NodeLock() {
  keeper_ = {};
  try {
    if (ProcessId::parse(FileLock::examine(file_).note) == self_) write_note(file_, "");
  } catch (const FileError&) {
    // It will be found silent instead.
  }
  if (until_exit_) std::move(lock_).hold_until_exit();
}

std::optional<int> NodeLock::holder(const fs::path& file) try {
  const std::optional<Claim> claim = claim_on(file);
  if (claim && claim->certain) return claim->process.pid;
  if (const std::optional<int> locker = FileLock::holder(file)) return locker;
  if (claim && std::chrono::abs(time_of_day() - claim->last_beat) < kLongestSilence) return 0;
  return std::nullopt;
} catch (const FileError&) {
  return FileLock::holder(file).value_or(0);
}

bool NodeLock::is_merely_damaged(const fs::path& file) try {
  claim_on(file);
  return false;
} catch (const FileError& error) {
  return means_damage(error.code()) && !FileLock::holder(file);
}

void NodeLock::keep(const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock waiting(mutex);
  std::condition_variable_any never;
  while (!displaced_) {
    never.wait_for(waiting, stop, deleted_since_ ? kPoll : kBeat, [] { return false; });
    if (stop.stop_requested()) return;
    try {
      displaced_ = !renew();
    } catch (const UserError&) {
      // The file system is failing. That does not show that another process is here.
    }
  }
  if (on_displaced_) on_displaced_();
}

// False if another process has taken this one's place. A newcomer writes its note only once it has
// found this one dead or silent, and may be at work already. So it is the older that gives way.
bool NodeLock::renew() {
  if (FileLock::is_lost(file_)) {
    if (!deleted_since_) deleted_since_ = Clock::now();
    if (Clock::now() - *deleted_since_ < kWaitBeforeRetaking || directory_.is_replaced())
      return true;
    if (!FileLock::retake(file_)) return false;
  }
  deleted_since_.reset();
  const auto began = Clock::now();
  FileLock::Facts facts = FileLock::examine(file_);
  // A process that was frozen just then may have been replaced since.
  if (Clock::now() - began > kBeat / 2.0) facts = FileLock::examine(file_);
  if (ProcessId::parse(facts.note) != self_ && facts.note != inherited_ && claim_in(facts))
    return false;
  // In this order, because NFS sends a file's writes to the server when it is locked.
  beat(facts);
  refusals_ = FileLock::renew(file_) ? 0 : refusals_ + 1;
  return refusals_ < kMostRefusals;
}

void NodeLock::beat(const FileLock::Facts& facts) const {
  write_note(file_, fmt::format("{} {} {} {} {}", self_.text(), facts.device, facts.inode,
                                time_of_day().count(), machine_here()));
}

std::set<fs::path> frozen_locks(const std::vector<fs::path>& files) try {
  std::map<fs::path, std::string> notes;
  for (const fs::path& file : files) {
    const std::optional<Claim> claim = claim_on(file);
    if (claim && !claim->process.is_here() && FileLock::holder(file)) notes[file] = claim->note;
  }
  for (const auto deadline = Clock::now() + kLongestSilence;
       !notes.empty() && Clock::now() < deadline;) {
    std::this_thread::sleep_for(kPoll);
    std::erase_if(notes,
                  [](auto& each) { return FileLock::examine(each.first).note != each.second; });
  }
  std::set<fs::path> frozen;
  for (const auto& [file, note] : notes) frozen.insert(file);
  return frozen;
} catch (const FileError&) {
  return {};
}

LockWatch::LockWatch(const std::vector<fs::path>& files) {
  // A holder that could not be seen makes a new file in that time.
  if (std::ranges::count_if(files, discard_if_damaged) > 0)
    std::this_thread::sleep_for(kLongestSilence);
  // Whether there is no more need to watch it. One that cannot be examined counts as held anyway.
  const auto is_settled = [this](const fs::path& file) {
    try {
      const std::optional<Claim> claim = claim_on(file);
      if (!claim || claim->certain || FileLock::holder(file)) return true;
      if (silent_.try_emplace(file, claim->note).first->second == claim->note) return false;
      beating_.insert(file);
    } catch (const FileError&) {
    }
    return true;
  };
  std::set<fs::path> watched(files.begin(), files.end());
  std::erase_if(watched, is_settled);
  for (const auto deadline = Clock::now() + kLongestSilence;
       !watched.empty() && Clock::now() < deadline;) {
    std::this_thread::sleep_for(kPoll);
    std::erase_if(watched, is_settled);
  }
  std::erase_if(silent_, [&](const auto& each) { return !watched.contains(each.first); });
}

bool LockWatch::is_held(const fs::path& file) const {
  if (beating_.contains(file)) return true;
  // holder() goes by the clocks, and so may take a silent holder's last heartbeat for a recent one.
  if (is_silent(file) && FileLock::examine(file).note == silent_.at(file))
    return FileLock::holder(file).has_value();
  return NodeLock::holder(file).has_value();
}

bool LockWatch::is_held_by_a_node(const fs::path& file) const try {
  return claim_on(file) && is_held(file);
} catch (const FileError&) {
  return true;
}

bool LockWatch::fell_silent_elsewhere(const fs::path& file) const {
  const std::string note = FileLock::examine(file).note;
  return (is_silent(file) || note.starts_with(kSilent)) && !machine_in(note).empty() &&
         machine_in(note) != machine_here();
}

void LockWatch::forget_the_silent() const {
  for (const auto& [file, note] : silent_) {
    if (FileLock::examine(file).note == note)
      write_note(file, fmt::format("{} {}", kSilent, machine_in(note)));
  }
}

}  // namespace quorra::cluster
