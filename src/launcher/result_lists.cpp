#include "launcher/result_lists.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <random>
#include <sstream>

#include "platform/os/descriptor_limit.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"

namespace quorra::launcher {
namespace {

namespace fs = std::filesystem;

constexpr char kLog[] = ".list";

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

bool may_read(const fs::path& path) {
  const bool may = look([&] { return ::access(reach(path).c_str(), R_OK) == 0; });
  if (!may && may_pass(errno)) throw FileError("examine", path, errno);
  return may;
}

}  // namespace

// After a failure the next lines go to a new log, so that none follows half a line.
void Logs::append(const fs::path& folder, const std::string& lines) {
  const std::scoped_lock lock(appending_);
  if (own_name_.empty()) own_name_ = fmt::format("{:08x}{}", std::random_device()(), kLog);
  const Descriptor log(
      open_file((folder / own_name_).c_str(), O_WRONLY | O_CREAT | O_APPEND | O_NOFOLLOW, 0644));
  if (!log || ::write(log.get(), lines.data(), lines.size()) != std::ssize(lines) ||
      ::fdatasync(log.get()) != 0) {
    const int error = errno;
    throw FileError("write", folder / std::exchange(own_name_, {}), error);
  }
}

std::vector<std::string> Logs::news_in(const fs::path& log) {
  std::vector<std::string> lines;
  size_t read = read_bytes_[log];
  std::ifstream input(reach(log));
  input.seekg(static_cast<std::streamoff>(read));
  for (std::string line; std::getline(input, line, '\0') && !input.eof(); read += line.size() + 1)
    lines.push_back(line);
  if (!input.eof()) throw FileError("read", log, errno);
  read_bytes_[log] = read;
  return lines;
}

fs::path make_lists_in(const fs::path& folder) {
  fs::path lists = folder / kResultLists;
  std::error_code refused;
  if (fs::create_directory(reach(lists)))
    fs::permissions(reach(lists), fs::status(reach(folder)).permissions(), refused);
  return lists;
}

ResultLists::ResultLists(const study::Study& study, const fs::path& study_dir,
                         const Credentials& credentials)
    : marks_{checksum(derive_key(credentials, "results")), checksum(bytes_of(study.name)),
             mark_of_file(study), checksum(encode(study.runs.command))},
      trust_(study_dir) {}

study::FileState ResultLists::state_of(const fs::path& path) {
  if (fs::is_symlink(reach_name(path))) return {};
  return study::FileState::of(path).value_or(study::FileState());
}

// Some file systems and archives keep only whole seconds.
bool ResultLists::Entry::matches(study::FileState found) const {
  const int64_t coarse = state.written_ns / 1'000'000'000 * 1'000'000'000;
  return found == state || found == study::FileState{state.size, coarse};
}

// A line has the four marks, the size, the time in nanoseconds, and the path from the folder.
void ResultLists::add(const fs::path& folder, const std::vector<Result>& results) {
  if (results.empty()) return;
  std::string lines;
  for (const auto& [path, state] : results) {
    lines += fmt::format("{} {} {} {}", fmt::join(marks_, " "), state.size, state.written_ns,
                         path.lexically_relative(folder).string());
    lines += '\0';
  }
  logs_.append(make_lists_in(folder), lines);
}

bool ResultLists::refresh(const fs::path& folder) {
  const std::scoped_lock lock(mutex_);
  bool has_news = false;
  for (fs::path up = folder; up.has_relative_path(); up = up.parent_path()) {
    if (!may_read(up / kResultLists) || trust_.may_be_planted(up / kResultLists)) continue;
    for (const fs::path& log : list_folder(up / kResultLists)) {
      if (log.extension() != kLog || !may_read(log) || trust_.may_be_planted(log)) continue;
      for (const std::string& line : logs_.news_in(log)) {
        std::istringstream words(line);
        Entry entry = {Owner::kOther, {}};
        for (size_t at = 0; at < marks_.size(); ++at) {
          uint64_t mark = 0;
          if (words >> mark && mark != 0 && mark == marks_[at])
            entry.owner = std::min(entry.owner, at == 0 ? Owner::kUs : Owner::kKin);
        }
        std::string path;
        words >> entry.state.size >> entry.state.written_ns;
        if (std::getline(words.ignore(), path, '\0')) entries_[up / path].push_back(entry);
        has_news = true;
      }
    }
  }
  return has_news;
}

// An earlier study's folder is one only if the user has put nothing in it.
bool ResultLists::is_result(const fs::path& path, fs::path& earlier) {
  const auto found = entries_.find(path);
  if (found == entries_.end()) return false;
  if (std::ranges::count(found->second, Owner::kUs, &Entry::owner) > 0) return true;
  const auto is_kins = [state = state_of(path)](const Entry& entry) {
    return entry.owner == Owner::kKin && entry.matches(state);
  };
  if (std::ranges::none_of(found->second, is_kins)) return false;
  if (fs::is_directory(fs::symlink_status(reach_name(path)))) {
    std::vector<std::string> names;
    for (const fs::path& inner : list_folder(path)) names.push_back(inner.filename());
    drop_results(path, names);
    if (!names.empty()) return false;
  }
  earlier = path;
  return true;
}

// A result is listed before it is moved. So the lists are read after the names, and once more after
// the states, in case a file has been replaced meanwhile.
fs::path ResultLists::drop_results(const fs::path& folder, std::vector<std::string>& names) {
  const std::scoped_lock lock(mutex_);
  fs::path earlier;
  for (int pass = 0; pass < 3 && !names.empty() && (pass == 0 || refresh(folder)); ++pass) {
    std::erase_if(names, [&](const std::string& name) {
      return name.starts_with(kResultLists) || is_result(folder / name, earlier);
    });
  }
  return earlier;
}

bool ResultLists::is_of_another_study(const Result& result) {
  const std::scoped_lock lock(mutex_);
  const auto found = entries_.find(result.path);
  if (found == entries_.end()) return false;
  Owner latest = Owner::kUs;
  for (const Entry& entry : found->second) {
    if (!entry.matches(result.state)) continue;
    if ((latest = entry.owner) == Owner::kUs) break;
  }
  return latest != Owner::kUs;
}

}  // namespace quorra::launcher
