#include "launcher/files/run_logs.h"

#include <fmt/core.h>

#include <fstream>

#include "platform/os/files.h"
#include "platform/os/held_folder.h"
#include "study/directory/entries.h"

namespace quorra::launcher {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kLargestGathered = 1 << 20;

// Each of its Logs' lines is one attempt's log, after a line such as "run 7, attempt 1".
fs::path folder_of_gathered(const fs::path& study_dir) {
  return study_dir / study::Entry::kLauncher / "run-logs";
}

// After a power cut a log may be there in part, and then whole in a later file.
std::map<uint32_t, std::string> gathered_logs_of(const fs::path& study_dir, RunId run) {
  std::multimap<fs::file_time_type, fs::path> files;
  for (const fs::path& file : list_folder(folder_of_gathered(study_dir)))
    files.emplace(fs::last_write_time(reach(file)), file);
  const std::string start = fmt::format("run {}, attempt ", run);
  std::map<uint32_t, std::string> logs;
  for (const auto& [time, file] : files) {
    std::ifstream input(reach(file));
    for (std::string log; std::getline(input, log, '\0') && !input.eof();) {
      if (log.starts_with(start))
        logs[std::atoi(log.c_str() + start.size())] = log.substr(log.find('\n') + 1);
    }
    if (!input.eof()) throw FileError("read", file, errno);
  }
  return logs;
}

}  // namespace

GatheredLogs::GatheredLogs(const fs::path& study_dir) : folder_(folder_of_gathered(study_dir)) {}

bool GatheredLogs::add(JobId id, const fs::path& log) {
  const auto state = study::FileState::of(log);
  const auto text = state && state->size <= kLargestGathered ? read_file(log) : std::nullopt;
  if (!text || text->find('\0') != text->npos) return false;
  if (!is_there(folder_)) make_folder(folder_);
  logs_.append(folder_, fmt::format("run {}, attempt {}\n{}", id.run, id.attempt, *text) + '\0');
  return true;
}

bool print_log(const fs::path& study_dir, JobId id, std::ostream& out) {
  // These are opened first, since a log is gathered before it is removed.
  std::map<uint32_t, std::ifstream> files;
  for (const fs::path& folder :
       list_folder(study_dir / study::Entry::kRuns / std::to_string(id.run))) {
    const uint32_t attempt = std::atoi(folder.filename().c_str());
    if (folder.filename() != std::to_string(attempt)) continue;
    if (std::ifstream file(reach(folder / kLogName)); file) {
      files[attempt] = std::move(file);
    } else if (!shows_absence(errno)) {
      throw FileError("read", folder / kLogName, errno);
    }
  }
  const auto gathered = gathered_logs_of(study_dir, id.run);
  if (id.attempt == 0) {
    id.attempt = std::max(files.empty() ? 0 : files.rbegin()->first,
                          gathered.empty() ? 0 : gathered.rbegin()->first);
  }
  if (files.contains(id.attempt)) {
    std::copy(std::istreambuf_iterator(files[id.attempt]), {}, std::ostreambuf_iterator(out));
  } else if (gathered.contains(id.attempt)) {
    out << gathered.at(id.attempt);
  }
  return files.contains(id.attempt) || gathered.contains(id.attempt);
}

}  // namespace quorra::launcher
