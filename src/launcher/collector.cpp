#include "launcher/collector.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <fstream>
#include <random>
#include <sstream>
#include <unordered_map>

#include "platform/os/descriptor_limit.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"
#include "study/directory/entries.h"

namespace quorra::launcher {
namespace {

namespace fs = std::filesystem;

constexpr char kExpected[] = "mirrors";
// Each line of the Logs there has a letter for its kind, a run, a space and the text of a remark.
// Or for a kChange: the length of the copy's path, and the two paths.
constexpr char kChange = 'c';
constexpr char kKept = 'k';
constexpr char kLogs[] = "collected";
constexpr size_t kMostTasks = 8;

bool is_taken(const fs::path& path) { return fs::exists(fs::symlink_status(reach_name(path))); }

bool have_same_bytes(const fs::path& one, const fs::path& other) {
  const auto first = study::FileState::of(one), second = study::FileState::of(other);
  if (!first || !second || first->size != second->size) return false;
  std::ifstream a(reach(one)), b(reach(other));
  std::string from_a(1 << 16, '\0'), from_b = from_a;
  while (a && b && from_a == from_b) {
    a.read(from_a.data(), std::ssize(from_a));
    b.read(from_b.data(), std::ssize(from_b));
  }
  return a.eof() && b.eof() && from_a == from_b;
}

fs::path new_draft_beside(const fs::path& path) {
  return path.parent_path() / fmt::format("{}-{:08x}", kResultLists, std::random_device()());
}

// Returns errno, or 0. NFS can refuse to replace a file only in link().
int rename_unless_taken(const fs::path& from, const fs::path& to) {
  const fs::path source = reach(from), target = reach(to);
  if (::renameat2(AT_FDCWD, source.c_str(), AT_FDCWD, target.c_str(), RENAME_NOREPLACE) == 0)
    return 0;
  if (errno != EINVAL && errno != ENOSYS) return errno;
  return ::link(source.c_str(), target.c_str()) == 0 && ::unlink(source.c_str()) == 0 ? 0 : errno;
}

// Returns why it stays; or nothing, if it has gone or the same is there already.
std::string move_unless_taken(const fs::path& from, const fs::path& to) {
  int error = rename_unless_taken(from, to);
  if (error == EXDEV && is_taken(to)) error = EEXIST;
  if (error == EXDEV) {
    const fs::path draft = new_draft_beside(to);
    std::error_code failure;
    fs::copy(reach_name(from), reach(draft), fs::copy_options::copy_symlinks, failure);
    if (failure) {
      remove_file(draft);
      return "it could not be copied to that disk, which may be full";
    }
    const Descriptor copy(open_file(draft.c_str(), O_RDONLY | O_NOFOLLOW));
    if (copy) fs::last_write_time(reach(draft), fs::last_write_time(reach(from)));
    error = copy && ::fsync(copy.get()) != 0 ? errno : rename_unless_taken(draft, to);
    remove_file(error ? draft : from);
  }
  if (error != EEXIST) return error ? error_text(error) : "";
  if (!have_same_bytes(from, to)) return "that name is taken";
  remove_file(from);
  return "";
}

std::string remark_on_kept(const fs::path& file, const fs::path& original, const std::string& why) {
  return fmt::format(
      "wrote files that stay in the work directory, such as {}. It did not go to {}: {}. To have "
      "the runs write one file together, name it as {{home}}/... in the command. To have each "
      "keep its own copy of a folder, list that in runs.templates.",
      file.lexically_normal().string(), original.string(), why);
}

}  // namespace

fs::path side_mirror_of(const fs::path& work_dir) {
  const fs::path run = work_dir.parent_path(), runs = run.parent_path();
  const fs::path launcher = runs.parent_path() / study::Entry::kLauncher;
  const std::string attempt = work_dir.filename();
  if (fs::is_symlink(reach_name(runs)) || fs::is_symlink(reach_name(launcher)))
    return "../.mirror-" + attempt;
  return fmt::format("../../../{}/scripts/{}-{}", launcher.filename().string(),
                     run.filename().string(), attempt);
}

// One work directory. It follows no link, since a run may have put one in the place of anything.
class Collector::Removal {
 public:
  Removal(Collector& collector, JobId id)
      : collector_(collector),
        id_(id),
        work_dir_(collector.runs_ / std::to_string(id.run) / std::to_string(id.attempt)) {}

  void run() {
    std::vector<Placed> placed;
    if (const auto record = read_file(collector_.record_of(id_)); record && !record->empty())
      placed = decode<std::vector<Placed>>(bytes_of(*record));
    for (const Placed& one : placed) placed_[one.path] = &one;
    if (is_there(work_dir_)) visit("", "", "");
    if (is_there(work_dir_ / side_)) {
      visit(side_, "", "");
      folders_.push_back(work_dir_ / side_);
    }
    collector_.append(changes_);
    for (const auto& [listed_in, moves] : results_) move_all(listed_in, moves);
    for (const fs::path& folder : folders_) ::rmdir(reach(folder).c_str());
    if (collector_.removes_work_dirs_) {
      if (::rmdir(reach(work_dir_).c_str()) == 0) ::rmdir(reach(work_dir_.parent_path()).c_str());
    } else {
      for (const Placed& one : placed) {
        const bool is_on_top = one.path.find('/') == one.path.npos && !one.original.empty();
        if (is_on_top)
          std::ignore = ::symlink(one.original.c_str(), reach(work_dir_ / one.path).c_str());
      }
    }
    if (!kept_.empty()) collector_.remark(id_, kKept, kept_);
    collector_.forget(id_);
  }

 private:
  using Moves = std::vector<std::pair<fs::path, fs::path>>;  // each folder before its contents

  // A folder at the top is reached through its descriptor. Another launcher may be doing this too,
  // and ends by putting a link to the original in that folder's place.
  fs::path inside(const fs::path& folder) {
    if (folder.empty()) return work_dir_;
    const fs::path first = *folder.begin() == ".." ? side_ : *folder.begin();
    const fs::path top = work_dir_ / first;
    Descriptor& held = tops_[top];
    if (!held) held = Descriptor(open_file(top.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW));
    if (!held) throw FileError("open", top, errno);
    return fmt::format("/proc/self/fd/{}/{}", held.get(),
                       folder.lexically_relative(first).string());
  }
  fs::path at(const fs::path& path) { return inside(path.parent_path()) / path.filename(); }

  void visit(const fs::path& folder, const fs::path& original, const fs::path& listed_in) {
    for (const fs::path& path : list_folder(inside(folder))) {
      const fs::path name = path.filename();
      const fs::file_type type = fs::symlink_status(reach(path)).type();
      const auto found = placed_.find(folder / name);
      const Placed* const placed = found == placed_.end() ? nullptr : found->second;
      const auto was = [&](Placed::Kind kind) { return placed && placed->kind == kind; };
      if (name == "__pycache__" && !original.empty()) {
        fs::remove_all(reach(path));
      } else if (type == fs::file_type::directory && was(Placed::Kind::kFolder)) {
        visit(folder / name, placed->original, placed->original);
        folders_.push_back(path);
      } else if (type == fs::file_type::symlink
                     ? was(Placed::Kind::kLink)
                     : was(Placed::Kind::kFile) && (study::FileState::of(path) == placed->state ||
                                                    have_same_bytes(path, placed->original))) {
        fs::remove(reach(path));
      } else if (placed && placed->keeps_changes) {
        note_change(*placed, placed->original);
      } else if (original.empty()) {
        if (collector_.removes_work_dirs_) fs::remove_all(reach(path));
      } else if (placed) {
        note_change(*placed, original / name);
      } else {
        results_[listed_in].emplace_back(folder / name, original / name);
        if (type != fs::file_type::directory) continue;
        visit(folder / name, original / name, listed_in);
        folders_.push_back(path);
      }
    }
  }

  void note_change(const Placed& placed, const fs::path& original) {
    const std::string copy =
        fs::path(fmt::format("{}/{}/{}", id_.run, id_.attempt, placed.path)).lexically_normal();
    changes_ += fmt::format("{}{} {} {}{}", kChange, id_.run, copy.size(), copy, original.string());
    changes_ += '\0';
  }

  bool is_replaceable(const fs::path& to, const fs::path& now_at) const {
    return !fs::is_directory(fs::symlink_status(reach_name(now_at))) &&
           collector_.results_.is_of_another_study({to, ResultLists::state_of(now_at)});
  }

  void move_all(const fs::path& listed_in, const Moves& moves) {
    std::vector<ResultLists::Result> listed;
    collector_.results_.refresh(listed_in);
    for (const auto& [from, to] : moves) {
      if (!is_taken(to) || is_replaceable(to, to)) {
        listed.push_back({to, ResultLists::state_of(at(from))});
      } else if (fs::is_directory(fs::symlink_status(reach_name(to)))) {
        collector_.results_.refresh(to);
      }
    }
    try {
      collector_.results_.add(listed_in, listed);
    } catch (const std::runtime_error& error) {
      return keep(moves.front().first, moves.front().second, with_ordinary_paths(error.what()));
    }
    for (const auto& [from, to] : moves) move(from, to);
  }

  void move(const fs::path& result, const fs::path& to) try {
    if (is_taken(to) && is_replaceable(to, to)) {
      // Another run may have just replaced it, so it is judged again where no other can reach it.
      const fs::path old = new_draft_beside(to);
      if (::rename(reach_name(to).c_str(), reach(old).c_str()) == 0)
        is_replaceable(to, old) ? remove_file(old) : void(rename_unless_taken(old, to));
    }
    if (fs::is_directory(fs::symlink_status(reach(at(result))))) {
      fs::create_directory(reach(to));
    } else if (const std::string why = move_unless_taken(at(result), to); !why.empty()) {
      keep(result, to, why);
    }
  } catch (const fs::filesystem_error& error) {
    keep(result, to, error.code().message());
  }

  void keep(const fs::path& file, const fs::path& original, const std::string& why) {
    if (kept_.empty()) kept_ = remark_on_kept(work_dir_ / file, original, why);
  }

  Collector& collector_;
  const JobId id_;
  const fs::path work_dir_;
  const fs::path side_ = side_mirror_of(work_dir_);
  std::unordered_map<std::string, const Placed*> placed_;
  std::map<fs::path, Moves> results_;  // by the original folder that is to list them
  std::vector<fs::path> folders_;      // each after its contents
  std::string changes_;
  std::map<fs::path, Descriptor> tops_;
  std::string kept_;
};

Collector::Collector(const fs::path& study_dir, ResultLists& results, bool removes_work_dirs)
    : runs_(study_dir / study::Entry::kRuns),
      records_(study_dir / study::Entry::kLauncher),
      results_(results),
      removes_work_dirs_(removes_work_dirs) {}

fs::path Collector::record_of(JobId id) const {
  return records_ / kExpected / fmt::format("{}-{}", id.run, id.attempt);
}

void Collector::expect(JobId id, const std::vector<Placed>& placed) const {
  if (placed.empty()) return forget(id);
  replace_hint(record_of(id), text_of(encode(placed)));
}

std::vector<JobId> Collector::expected() const {
  std::vector<JobId> ids;
  for (const fs::path& record : list_folder(records_ / kExpected)) {
    JobId id;
    char dash = 0;
    std::istringstream name(record.filename());
    if (name >> id.run >> dash >> id.attempt && record == record_of(id)) ids.push_back(id);
  }
  return ids;
}

void Collector::collect(JobId id) {
  if (tasks_.size() == kMostTasks) tasks_.pop_front();  // waits for it
  tasks_.push_back(std::async(std::launch::async, [this, id] {
    try {
      Removal(*this, id).run();
    } catch (const std::exception& error) {
      spdlog::warn("run {}: its files stay in its work directory for now: {}", id.run,
                   with_ordinary_paths(error.what()));
    }
  }));
}

void Collector::forget(JobId id) const { ::unlink(reach(record_of(id)).c_str()); }

void Collector::wait() { tasks_.clear(); }

void Collector::append(const std::string& lines) {
  if (lines.empty()) return;
  make_folder(records_ / kLogs);
  logs_.append(records_ / kLogs, lines);
}

void Collector::read_logs() {
  for (const fs::path& log : list_folder(records_ / kLogs)) {
    for (const std::string& line : logs_.news_in(log)) {
      std::istringstream words(line);
      char kind = 0;
      RunId run = 0;
      size_t length = 0;
      std::string text;
      words >> kind >> run;
      if (kind == kChange) words >> length;
      if (!std::getline(words.ignore(), text, '\0') || length > text.size()) continue;
      if (kind == kChange) changes_[text.substr(length)][text.substr(0, length)] = run;
      if (kind != kChange) remarks_[kind][run] = text;
    }
  }
}

void Collector::remark(JobId id, char kind, const std::string& text) try {
  spdlog::warn("run {} {}", id.run, text);
  append(fmt::format("{}{} {}", kind, id.run, text) + '\0');
} catch (const FileError& error) {
  spdlog::warn("the report will not say so: {}", error.what());
}

std::vector<std::string> Collector::remarks() {
  read_logs();
  auto remarks = remarks_;
  for (const auto& [original, copies] : changes_) {
    for (const auto& [copy, run] : copies) {
      if (remarks[kKept].contains(run) || !is_taken(runs_ / copy)) continue;
      remarks[kKept][run] = remark_on_kept(runs_ / copy, original,
                                           "that was there before the run, and may be an input");
    }
  }
  std::vector<std::string> sentences;
  for (const auto& [kind, of_runs] : remarks) {
    if (of_runs.empty()) continue;
    const auto& [run, text] = *of_runs.begin();
    const std::string others = fmt::format(" and {} more", of_runs.size() - 1);
    sentences.push_back(fmt::format("Run {}{} {}", run, of_runs.size() > 1 ? others : "", text));
  }
  return sentences;
}

}  // namespace quorra::launcher
