#include "launcher/files/result_lists.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <random>
#include <sstream>

#include "launcher/files/input_files.h"
#include "platform/os/descriptor_limit.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"
#include "platform/os/write_all.h"
#include "study/directory/entries.h"
#include "study/directory/notes.h"

namespace quorra::launcher {
namespace {

namespace fs = std::filesystem;

constexpr char kLog[] = ".list";
constexpr size_t kLooksInASecond = 50;
constexpr uint64_t kAnyName = 1;  // as a mark, it makes every study kin

// A study does not keep its file's name. Zero if that file has been edited or removed since.
uint64_t mark_of_file(const study::Study& study) {
  std::error_code error;
  for (const fs::path& file : fs::directory_iterator(reach(study.home), error)) {
    if (file.extension() == ".toml" && fs::file_size(file, error) == study.text.size() &&
        try_read_file(file) == study.text)
      return checksum(bytes_of((study.home / file.filename()).native()));
  }
  return 0;
}

// Nothing if it is no folder.
std::optional<uid_t> owner_of(const fs::path& folder) {
  struct stat status {};
  const bool found = look([&] { return ::lstat(reach(folder).c_str(), &status) == 0; });
  if (!found && may_pass(errno)) throw FileError("examine", folder, errno);
  return found && S_ISDIR(status.st_mode) ? std::optional(status.st_uid) : std::nullopt;
}

// The second is for a user who finds the first taken.
std::array<fs::path, 2> lists_in(const fs::path& folder) {
  return {folder / kResultLists, folder / fmt::format("{}.{}", kResultLists, ::geteuid())};
}

fs::path make_lists_in(const fs::path& folder) {
  for (const fs::path& lists : lists_in(folder)) {
    if (::mkdir(reach(lists).c_str(), 0755) == 0) return lists;
    if (errno != EEXIST) throw FileError("create", lists, errno);
    if (owner_of(lists) == ::geteuid()) return lists;
  }
  throw FileError("create", folder / kResultLists, EEXIST);
}

// A link is known by its target. A folder has zeros.
study::FileState state_of(const fs::path& path) {
  if (fs::is_symlink(reach_name(path)))
    return {checksum(bytes_of(fs::read_symlink(reach_name(path)).native()))};
  return study::FileState::of(path).value_or(study::FileState());
}

}  // namespace

// After a failure the next lines go to a new log, so that none follows half a line.
// One sync serves all that were written to its file before it began, so a slow disk costs each
// caller a wait or two, and does not limit how many append in a second.
void Logs::append(const fs::path& folder, const std::string& lines) {
  std::unique_lock writing(writing_);
  if (own_name_.empty()) own_name_ = fmt::format("{:08x}{}", std::random_device()(), kLog);
  const fs::path file = folder / own_name_;
  const auto fail = [&](int error) {  // with `writing` held
    if (own_name_ == file.filename()) own_name_.clear();
    return FileError("write", file, error);
  };
  const Descriptor log(open_file(file.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_NOFOLLOW, 0644));
  if (!log || !write_all(log.get(), lines)) throw fail(errno);
  const uint64_t ours = ++written_;
  writing.unlock();

  const std::scoped_lock syncing(syncing_);
  uint64_t& synced = synced_[file];
  if (synced >= ours && synced != kFailed) return;
  const uint64_t covered = written_;
  int error = synced == kFailed ? EIO : ::fdatasync(log.get()) != 0 ? errno : 0;
  if (!error && synced == 0 && ::fsync(Descriptor(open_file(folder.c_str(), O_RDONLY)).get()) != 0)
    error = errno == EINVAL ? 0 : errno;
  synced = error ? kFailed : covered;
  if (!error) return;
  writing.lock();
  throw fail(error);
}

std::vector<std::string> Logs::news_in(const fs::path& log, const study::Trust& trust) {
  std::vector<std::string> lines;
  const Descriptor file(open_file(log.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK));
  if (!file && is_no_path(errno)) return lines;
  struct stat status {};
  if (!file || ::fstat(file.get(), &status) != 0) throw FileError("read", log, errno);
  if (!S_ISREG(status.st_mode) || !trust.trusts_user(status.st_uid)) return lines;
  size_t read = read_bytes_[log];
  std::ifstream input(fmt::format("/proc/self/fd/{}", file.get()));
  input.seekg(static_cast<std::streamoff>(read));
  for (std::string line; std::getline(input, line, '\0') && !input.eof(); read += line.size() + 1)
    lines.push_back(line);
  if (!input.eof()) throw FileError("read", log, errno);
  read_bytes_[log] = read;
  return lines;
}

ResultLists::ResultLists(const study::Study& study, const fs::path& study_dir,
                         const Credentials& credentials)
    : marks_{checksum(derive_key(credentials, "results")), checksum(bytes_of(study.name)),
             mark_of_file(study), checksum(encode(study.runs.command))},
      own_marks_(study_dir / study::Entry::kLauncher / "results"),
      trust_(study_dir) {}

// By its contents. An unchanged time saves reading them, even if it has lost its fraction.
bool ResultLists::Entry::matches(const fs::path& found) const {
  const study::FileState now = state_of(found);
  if (now.size != state.size) return false;
  return now.written_ns == state.written_ns ||
         now.written_ns == state.written_ns / 1'000'000'000 * 1'000'000'000 ||
         (digest != 0 && now.written_ns != 0 && digest_of(found, now) + 1 == digest);
}

// A line has the four marks, the size, the time in nanoseconds, for a file a colon and one more
// than its digest, and the path from the folder.
void ResultLists::add(const fs::path& folder, const std::vector<Result>& results,
                      bool are_scratch) {
  if (results.empty()) return;
  auto marks = marks_;
  if (are_scratch) marks[1] = kAnyName;
  std::string lines;
  for (const auto& [path, now_at] : results) {
    const study::FileState state = state_of(now_at);
    lines += fmt::format("{} {} {}", fmt::join(marks, " "), state.size, state.written_ns);
    if (state.written_ns != 0) lines += fmt::format(":{}", digest_of(now_at, state) + 1);
    lines += ' ' + path.lexically_relative(folder).native();
    lines += '\0';
  }
  {
    const std::scoped_lock lock(mutex_);
    if (!is_own(marks_[0])) replace_file(own_marks_ / std::to_string(marks_[0]), "");
    is_own_[marks_[0]] = true;
  }
  logs_.append(make_lists_in(folder), lines);
}

void ResultLists::note_scratch(const fs::path& folder, const std::vector<fs::path>& paths) {
  if (paths.empty()) return;
  std::vector<Result> news;
  refresh(folder);
  for (const fs::path& path : paths) {
    const std::scoped_lock lock(mutex_);
    const auto is_ours = [](const Entry& entry) { return entry.owner == Owner::kUs; };
    const auto is_noted = [&](const Entry& entry) { return is_ours(entry) && entry.is_scratch; };
    const auto is_there = [&](const Entry& entry) { return is_ours(entry) && entry.matches(path); };
    if (std::ranges::none_of(entries_[path], is_noted) &&
        std::ranges::any_of(entries_[path], is_there))
      news.push_back({path, path});
  }
  add(folder, news, true);
}

bool ResultLists::is_own(uint64_t mark) {
  if (!is_own_.contains(mark)) is_own_.emplace(mark, is_there(own_marks_ / std::to_string(mark)));
  return is_own_.at(mark);
}

fs::path ResultLists::place_for_replaced(const fs::path& folder, const fs::path& result) const {
  return make_lists_in(folder) / fmt::format("replaced-{:016x}", marks_[0]) /
         result.lexically_relative(folder);
}

bool ResultLists::refresh(const fs::path& folder) {
  const std::scoped_lock lock(mutex_);
  bool has_news = false;
  std::vector<fs::path> logs;
  for (fs::path up = folder; up.has_relative_path(); up = up.parent_path()) {
    for (const fs::path& lists : lists_in(up)) {
      const std::optional<uid_t> owner = owner_of(lists);
      if (owner && trust_.trusts_user(*owner) &&
          (::access(reach(lists).c_str(), R_OK) == 0 || errno != EACCES))
        std::ranges::copy(list_folder(lists), std::back_inserter(logs));
    }
  }
  for (const fs::path& log : logs) {
    if (log.extension() != kLog) continue;
    for (const std::string& line : logs_.news_in(log, trust_)) {
      std::istringstream words(line);
      Entry entry = {Owner::kOther, {}};
      for (size_t at = 0; at < marks_.size(); ++at) {
        uint64_t mark = 0;
        if (words >> mark && mark != 0 &&
            (mark == marks_[at] || (at == 0 ? is_own(mark) : mark == kAnyName)))
          entry.owner = std::min(entry.owner, at == 0 ? Owner::kUs : Owner::kKin);
        entry.is_scratch |= mark == kAnyName;
      }
      std::string path;
      words >> entry.state.size >> entry.state.written_ns;
      if (words.peek() == ':') words.ignore() >> entry.digest;
      if (std::getline(words.ignore(), path, '\0'))
        entries_[log.parent_path().parent_path() / path].push_back(entry);
      has_news = true;
    }
  }
  return has_news;
}

// With thousands of such folders, each is looked into less often than for each attempt.
bool ResultLists::has_only_results(const fs::path& folder) {
  const auto now = std::chrono::steady_clock::now();
  if (now < next_looks_[folder]) return true;
  if (!fs::is_directory(fs::symlink_status(reach_name(folder)))) return true;
  if (::access(reach(folder).c_str(), R_OK) != 0 && errno == EACCES) return false;
  std::vector<std::string> names;
  for (const fs::path& inner : list_folder(folder)) names.push_back(inner.filename());
  drop_results(folder, names);
  if (names.empty())
    next_looks_[folder] = now + std::chrono::seconds(next_looks_.size() / kLooksInASecond);
  return names.empty();
}

// A folder is one only if the user has put nothing in it.
bool ResultLists::is_result(const fs::path& path, fs::path& earlier) {
  const auto found = entries_.find(path);
  if (found == entries_.end()) return false;
  const bool is_ours = std::ranges::count(found->second, Owner::kUs, &Entry::owner) > 0;
  const auto is_kins = [&](const Entry& entry) {
    return entry.owner == Owner::kKin && entry.matches(path);
  };
  if (!is_ours && std::ranges::none_of(found->second, is_kins)) return false;
  const bool was_a_folder =
      std::ranges::count(found->second, study::FileState(), &Entry::state) > 0;
  if (was_a_folder && !has_only_results(path)) return false;
  if (!is_ours) earlier = path;
  return true;
}

// A result is listed before it is moved. So the lists are read after the names, and once more after
// the states, in case a file has been replaced meanwhile.
fs::path ResultLists::drop_results(const fs::path& folder, std::vector<std::string>& names) {
  const std::scoped_lock lock(mutex_);
  fs::path earlier;
  for (int pass = 0; pass < 3 && !names.empty() && (pass == 0 || refresh(folder)); ++pass) {
    std::erase_if(names, [&](const std::string& name) {
      return name.starts_with(kResultLists) || name.starts_with(study::Notes::kFolder) ||
             is_result(folder / name, earlier);
    });
  }
  return earlier;
}

bool ResultLists::is_of_another_study(const fs::path& path, const fs::path& now_at) {
  const std::scoped_lock lock(mutex_);
  const auto found = entries_.find(path);
  if (found == entries_.end()) return false;
  Owner latest = Owner::kUs;
  for (const Entry& entry : found->second) {
    if (!entry.matches(now_at)) continue;
    if ((latest = entry.owner) == Owner::kUs) break;
  }
  return latest != Owner::kUs;
}

}  // namespace quorra::launcher
