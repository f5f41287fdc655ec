#include "launcher/files/restart_dirs.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "launcher/files/job_presence.h"
#include "launcher/files/safe_moves.h"
#include "platform/base/codec.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"
#include "study/directory/saves.h"

namespace quorra::launcher {
namespace {

namespace fs = std::filesystem;

constexpr char kPrefix[] = "restart-";
constexpr char kRecord[] = ".continuations";

// How far a run has got, as its restart folder shows.
struct Mark {
  int64_t checkpoint = -1;  // the highest that it has a save of
  uint32_t attempt = 0;     // that saved it
  bool is_repeated = false;
  uint64_t files = 0;  // a digest of the solver's own, which counts only if there is no save
  QUORRA_FIELDS(checkpoint, attempt, is_repeated, files)

  // A solver that was killed between a save and its own checkpoint must reach that number again.
  bool is_beyond(const Mark& earlier) const {
    if (checkpoint != earlier.checkpoint) return checkpoint > earlier.checkpoint;
    return checkpoint < 0 ? files != 0 && files != earlier.files
                          : attempt > earlier.attempt && !earlier.is_repeated;
  }
};

Mark mark_of(const fs::path& folder) {
  Mark mark;
  for (const fs::path& file : list_folder(folder / study::kSavesFolder)) {
    const auto name = study::SaveName::of(file.filename());
    if (name && std::tie(name->checkpoint, name->attempt) > std::tie(mark.checkpoint, mark.attempt))
      mark = {name->checkpoint, name->attempt};
  }
  if (mark.checkpoint < 0) mark.files = study::digest_of_solvers_files(folder);
  return mark;
}

}  // namespace

bool holds_a_checkpoint(const fs::path& folder) { return mark_of(folder).is_beyond({}); }

struct RestartDirs::Record {
  struct Start {
    uint32_t attempt = 0;
    Mark mark;
    QUORRA_FIELDS(attempt, mark)
  };
  std::string folder;
  std::vector<Start> starts;  // the first, and each that began further on or further back
  QUORRA_FIELDS(folder, starts)

  // Whether a job that began at the last start has done well to leave this mark. A solver that has
  // lost its own checkpoint falls back. It may do so again only from further on, or else one that
  // never resumes would pass for it.
  bool is_progress(const Mark& mark) const {
    const Mark& began = starts.back().mark;
    if (mark.checkpoint >= began.checkpoint) return mark.is_beyond(began);
    const auto fell_from_as_far = [&](const Start& from, const Start& to) {
      return to.mark.checkpoint < from.mark.checkpoint && from.mark.checkpoint >= began.checkpoint;
    };
    return mark.attempt > began.attempt &&
           std::ranges::adjacent_find(starts, fell_from_as_far) == starts.end();
  }
};

RestartDirs::Record RestartDirs::record_of(RunId run) const try {
  return decode<Record>(bytes_of(read_file(folder_of(run) / kRecord).value_or("")));
} catch (const CorruptData&) {
  return {};
}

fs::path RestartDirs::folder_for(JobId id, const std::string& model) const {
  return folder_of(id.run) / (kPrefix + model + (id.attempt ? fmt::format("-{}", id.attempt) : ""));
}

fs::path RestartDirs::newest_folder(RunId run, const std::string& model) const {
  uint32_t newest = 0;
  for (const fs::path& folder : list_folder(folder_of(run))) {
    const uint32_t attempt = std::atoi(folder.c_str() + folder.native().rfind('-') + 1);
    if (folder == folder_for({run, attempt}, model)) newest = std::max(newest, attempt);
  }
  return folder_for({run, newest}, model);
}

void RestartDirs::begin_another(JobId id, const std::string& model) const {
  const fs::path folder = folder_for(id, model);
  if (!make_folder(folder)) throw FileError("create", folder, errno);
}

fs::path RestartDirs::copy(JobId id, const std::string& model) const {
  const fs::path old = newest_folder(id.run, model), draft = new_draft_beside(old);
  const fs::path born = draft / study::kSavesFolder / study::kBornNote;
  copy_whole(old, draft);
  struct statx status {};
  ::statx(AT_FDCWD, reach(old).c_str(), 0, STATX_BTIME, &status);
  if (!is_there(born))
    replace_file(born, fmt::format("{}.{:09}", status.stx_btime.tv_sec, status.stx_btime.tv_nsec));
  fs::rename(reach(draft), reach(folder_for(id, model)));
  return folder_for(id, model);
}

fs::path RestartDirs::open(JobId id, const std::string& model) const {
  fs::path folder = newest_folder(id.run, model);
  Record record = record_of(id.run);
  const bool was_refused = is_there_now(folder / study::kSavesFolder / study::kRefusedMark);
  if (was_refused) {
    const fs::path aside = fmt::format("{}{}{}", folder.string(), study::kSetAside, id.attempt - 1);
    const fs::path began = fs::path(study::kSavesFolder) / study::kBeganNote;
    fs::rename(reach(folder), reach(aside));
    if (const auto note = read_file(aside / began)) replace_file(folder / began, *note);
  }
  if (was_refused || !record.folder.starts_with(kPrefix + model) || list_folder(folder).empty())
    record = {};
  const bool is_renamed = std::exchange(record.folder, folder.filename()) != folder.filename();
  if (!make_folder(folder)) throw FileError("create", folder, errno);
  Mark mark = mark_of(folder);
  mark.is_repeated =
      !record.starts.empty() && record.starts.back().mark.checkpoint == mark.checkpoint;
  if (record.starts.empty() || mark.is_beyond(record.starts.back().mark) ||
      mark.checkpoint < record.starts.back().mark.checkpoint) {
    record.starts.push_back({id.attempt, mark});
  } else if (!is_renamed) {
    return folder;
  }
  replace_hint(folder_of(id.run) / kRecord, text_of(encode(record)));
  return folder;
}

fs::path RestartDirs::folder_in_use(RunId run) const {
  const std::string name = record_of(run).folder;
  return name.empty() ? fs::path() : folder_of(run) / name;
}

std::optional<std::string> RestartDirs::objection_to_continuing(JobId id) const {
  Record record = record_of(id.run);
  auto& [name, starts] = record;
  const fs::path folder = folder_of(id.run) / name;
  // Another launcher may have begun the next attempt already.
  const auto next = std::ranges::upper_bound(starts, id.attempt, {}, &Record::Start::attempt);
  if (next == starts.begin()) return "It was started without a restart folder.";
  if (next - starts.begin() > max_continuations_) {
    return fmt::format("It has been continued {} times, which is runs.max_continuations.",
                       max_continuations_);
  }
  const Mark began = next[-1].mark, left = next == starts.end() ? mark_of(folder) : next->mark;
  starts.erase(next, starts.end());
  if (record.is_progress(left)) return std::nullopt;
  if (began.checkpoint >= 0)
    return fmt::format("It got no further: it saved no checkpoint beyond {}.", began.checkpoint);
  return fmt::format("It got no further: it wrote nothing in {}.", folder.string());
}

bool RestartDirs::has_paused(JobId id) const try {
  return is_there_now(folder_of(id.run) / record_of(id.run).folder / study::kSavesFolder /
                      study::pause_mark_of(id.attempt));
} catch (const FileError&) {
  return false;
}

void RestartDirs::give_up(RunId run) const try {
  const Record record = record_of(run);
  const fs::path folder = folder_of(run) / record.folder;
  if (record.starts.size() > 1 && !record.is_progress(mark_of(folder)))
    replace_file(folder / study::kSavesFolder / study::kRefusedMark, "");
} catch (const std::runtime_error& error) {
  spdlog::warn("run {}: a retry will go on from its restart folder: {}", run, error.what());
}

void RestartDirs::refuse(RunId run) const {
  const fs::path folder = folder_in_use(run);
  if (!folder.empty() && !list_folder(folder).empty())
    replace_file(folder / study::kSavesFolder / study::kRefusedMark, "");
}

void RestartDirs::close(RunId run, bool whole) const {
  for (const fs::path& folder : list_folder(folder_of(run))) {
    if (!folder.filename().native().starts_with(kPrefix)) continue;
    remove_whole(whole || !fs::is_directory(reach(folder)) ? folder : folder / study::kSavesFolder);
    ::rmdir(reach(folder).c_str());
  }
  fs::remove_all(reach(folder_of(run) / kJobNotes));
  remove_file(folder_of(run) / kRecord);
}

}  // namespace quorra::launcher
