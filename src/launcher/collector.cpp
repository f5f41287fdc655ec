#include "launcher/collector.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <fstream>
#include <random>
#include <unordered_map>

#include "platform/os/descriptor_limit.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"
#include "study/directory/entries.h"

namespace quorra::launcher {
namespace {

namespace fs = std::filesystem;

constexpr char kExpected[] = "mirrors";
// A launcher's log there has lines that end with a zero byte. Each is an absolute path that a
// result has gone to; or a letter for the kind of a remark, its run, a space and its text.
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

// Returns errno, or 0. NFS can refuse to replace a file only in link().
int rename_unless_taken(const fs::path& from, const fs::path& to) {
  const fs::path source = reach(from), target = reach(to);
  if (::renameat2(AT_FDCWD, source.c_str(), AT_FDCWD, target.c_str(), RENAME_NOREPLACE) == 0)
    return 0;
  if (errno != EINVAL && errno != ENOSYS) return errno;
  return ::link(source.c_str(), target.c_str()) == 0 && ::unlink(source.c_str()) == 0 ? 0 : errno;
}

}  // namespace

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
    if (is_there(work_dir_)) visit("", "");
    std::string lines;
    for (const auto& [from, to] : results_) {
      if (!is_taken(to)) lines += to.string() + '\0';
    }
    collector_.append(lines);
    for (const auto& [from, to] : results_) move(from, to);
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
    if (!kept_.empty()) collector_.remark(id_, 'k', kept_);
    collector_.forget(id_);
  }

 private:
  // A folder at the top is reached through its descriptor. Another launcher may be doing this too,
  // and ends by putting a link to the original in that folder's place.
  fs::path inside(const fs::path& folder) {
    if (folder.empty()) return work_dir_;
    const fs::path top = work_dir_ / *folder.begin();
    Descriptor& held = tops_[top];
    if (!held) held = Descriptor(open_file(top.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW));
    if (!held) throw FileError("open", top, errno);
    return fmt::format("/proc/self/fd/{}/{}", held.get(),
                       folder.lexically_relative(*folder.begin()).string());
  }
  fs::path at(const fs::path& path) { return inside(path.parent_path()) / path.filename(); }

  void visit(const fs::path& folder, const fs::path& original) {
    for (const fs::path& path : list_folder(inside(folder))) {
      const fs::path name = path.filename();
      const fs::file_type type = fs::symlink_status(reach(path)).type();
      const auto found = placed_.find(folder / name);
      const Placed* const placed = found == placed_.end() ? nullptr : found->second;
      const auto was = [&](Placed::Kind kind) { return placed && placed->kind == kind; };
      if (name == "__pycache__" && !original.empty()) {
        fs::remove_all(reach(path));
      } else if (type == fs::file_type::directory && was(Placed::Kind::kFolder)) {
        visit(folder / name, placed->original);
        folders_.push_back(path);
      } else if (type == fs::file_type::symlink
                     ? was(Placed::Kind::kLink)
                     : was(Placed::Kind::kFile) && (study::FileState::of(path) == placed->state ||
                                                    have_same_bytes(path, placed->original))) {
        fs::remove(reach(path));
      } else if (placed && placed->keeps_changes) {
        keep(folder / name, placed->original, "the original is not overwritten");
      } else if (original.empty()) {
        if (collector_.removes_work_dirs_) fs::remove_all(reach(path));
      } else if (placed) {
        keep(folder / name, original / name, "the original is not overwritten");
      } else {
        results_.emplace_back(folder / name, original / name);
        if (type != fs::file_type::directory) continue;
        visit(folder / name, original / name);
        folders_.push_back(path);
      }
    }
  }

  void move(const fs::path& result, const fs::path& to) try {
    const fs::path from = at(result);
    if (fs::is_directory(fs::symlink_status(reach(from)))) {
      fs::create_directory(reach(to));
      return;
    }
    int error = rename_unless_taken(from, to);
    if (error == EXDEV && is_taken(to)) error = EEXIST;
    if (error == EXDEV) {
      const fs::path draft =
          to.parent_path() / fmt::format(".quorra-{:08x}", std::random_device()());
      std::error_code failure;
      fs::copy(reach(from), reach(draft), fs::copy_options::copy_symlinks, failure);
      if (failure) {
        remove_file(draft);
        return keep(result, to, "it could not be copied to that disk, which may be full");
      }
      const Descriptor copy(open_file(draft.c_str(), O_RDONLY | O_NOFOLLOW));
      error = copy && ::fsync(copy.get()) != 0 ? errno : rename_unless_taken(draft, to);
      remove_file(error ? draft : from);
    }
    if (error == EEXIST && have_same_bytes(from, to)) return remove_file(from);
    if (error) keep(result, to, error == EEXIST ? "that name is taken" : error_text(error));
  } catch (const fs::filesystem_error& error) {
    keep(result, to, error.code().message());
  }

  void keep(const fs::path& file, const fs::path& original, const std::string& why) {
    if (!kept_.empty()) return;
    kept_ = fmt::format(
        "wrote files that stay in the work directory, such as {}. It did not go to {}: {}. To have "
        "the runs write one file together, name it as {{home}}/... in the command. To have each "
        "keep its own copy of a folder, list that in runs.templates.",
        (work_dir_ / file).string(), original.string(), why);
  }

  Collector& collector_;
  const JobId id_;
  const fs::path work_dir_;
  std::unordered_map<std::string, const Placed*> placed_;
  std::vector<std::pair<fs::path, fs::path>> results_;  // each folder before its contents
  std::vector<fs::path> folders_;                       // and here after them
  std::map<fs::path, Descriptor> tops_;
  std::string kept_;
};

Collector::Collector(const fs::path& study_dir, bool removes_work_dirs)
    : runs_(study_dir / study::Entry::kRuns),
      records_(study_dir / study::Entry::kLauncher),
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

// After a failure the next lines go to a new log, so that none follows half a line.
void Collector::append(const std::string& lines) {
  if (lines.empty()) return;
  const std::scoped_lock lock(appending_);
  if (log_.empty()) log_ = records_ / kLogs / fmt::format("{:08x}", std::random_device()());
  make_folder(log_.parent_path());
  const Descriptor log(open_file(log_.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0644));
  if (!log || ::write(log.get(), lines.data(), lines.size()) != std::ssize(lines) ||
      ::fdatasync(log.get()) != 0)
    throw FileError("write", std::exchange(log_, {}), errno);
}

const std::set<std::string>& Collector::collected() {
  for (const fs::path& file : list_folder(records_ / kLogs)) {
    size_t& read = read_bytes_[file];
    std::ifstream log(reach(file));
    log.seekg(static_cast<std::streamoff>(read));
    for (std::string line; std::getline(log, line, '\0') && !log.eof(); read += line.size() + 1) {
      if (line.starts_with('/')) {
        collected_.insert(line);
      } else if (const size_t space = line.find(' '); space != line.npos) {
        remarks_[line[0]][std::strtoul(&line[1], nullptr, 10)] = line.substr(space + 1);
      }
    }
    if (!log.eof()) throw FileError("read", file, errno);
  }
  return collected_;
}

void Collector::remark(JobId id, char kind, const std::string& text) try {
  spdlog::warn("run {} {}", id.run, text);
  append(fmt::format("{}{} {}", kind, id.run, text) + '\0');
} catch (const FileError& error) {
  spdlog::warn("the report will not say so: {}", error.what());
}

std::vector<std::string> Collector::remarks() {
  collected();
  std::vector<std::string> sentences;
  for (const auto& [kind, of_runs] : remarks_) {
    const auto& [run, text] = *of_runs.begin();
    const std::string others = fmt::format(" and {} more", of_runs.size() - 1);
    sentences.push_back(fmt::format("Run {}{} {}", run, of_runs.size() > 1 ? others : "", text));
  }
  return sentences;
}

}  // namespace quorra::launcher
