#include "study/directory/notes.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

#include "platform/base/bytes.h"
#include "platform/os/files.h"
#include "study/directory/entries.h"

namespace quorra::study {
namespace {

namespace fs = std::filesystem;

fs::path home_folder() {
  const char* const state = std::getenv("XDG_STATE_HOME");
  const char* const home = std::getenv("HOME");
  const fs::path folder = state && *state ? state : fs::path(home ? home : "") / ".local/state";
  return folder.is_absolute() ? folder / "quorra" : "";
}

std::string file_name(std::string_view name, std::string_view subject) {
  return fmt::format("{}-{:016x}", name, checksum(bytes_of(subject)));
}

}  // namespace

fs::path real_path(const fs::path& path) {
  std::error_code ignored;  // whoever uses the path reports that
  return (fs::weakly_canonical(fs::absolute(path), ignored) / "").parent_path();
}

bool lies_in(const fs::path& file, const fs::path& folder) {
  const fs::path inner = real_path(file), outer = real_path(folder);
  return std::ranges::mismatch(outer, inner).in1 == outer.end();
}

fs::path note_at_home(std::string_view name, std::string_view subject) {
  const fs::path folder = home_folder();
  return folder.empty() ? folder : folder / file_name(name, subject);
}

Notes::Notes(const fs::path& study_path, const fs::path& study_file) : study_path_(study_path) {
  const fs::path project = real_path(study_file).parent_path();
  const bool suits = !lies_in(project, study_path) && ::access(project.c_str(), W_OK) == 0;
  second_ = (suits ? project : real_path(study_path).parent_path()) /
            (kFolder + std::to_string(::geteuid()));
}

Notes::Notes(const fs::path& study_path)
    : study_path_(study_path),
      second_(try_read_file(study_path / Entry::kWitness / kRecord).value_or("")) {
  if (!second_.is_absolute()) second_.clear();
}

void Notes::check_can_be_kept() const {
  std::vector<std::string> failures;
  for (const fs::path& file : files("", "")) {
    const fs::path folder = file.parent_path();
    if ((make_folder(folder) && ::access((folder / ".").c_str(), W_OK) == 0) || lacks_room(errno))
      return;
    failures.push_back(fmt::format("{}: {}", folder.string(), std::strerror(errno)));
  }
  throw UserError(fmt::format(
      "Quorra has nowhere to note how far the study has got ({}), so a rollback of {} would lose "
      "runs unnoticed.\n  Nothing was started. Set XDG_STATE_HOME to a folder that can be written, "
      "and that is not restored along with the study.",
      fmt::join(failures, "; "), study_path_.string()));
}

void Notes::record() const try {
  const fs::path file = study_path_ / Entry::kWitness / kRecord;
  if (try_read_file(file) != second_.native()) replace_file(file, second_.native());
} catch (const FileError&) {
  // A study must be able to start on a full disk.
}

std::vector<fs::path> Notes::files(std::string_view name, std::string_view subject) const {
  std::vector<fs::path> paths;
  for (const fs::path& folder : {home_folder(), second_}) {
    if (!folder.empty()) paths.push_back(folder / file_name(name, subject));
  }
  return paths;
}

std::vector<std::string> Notes::read(std::string_view name, std::string_view subject) const {
  std::vector<std::string> texts;
  for (const fs::path& file : files(name, subject)) {
    if (auto text = try_read_file(file)) texts.push_back(std::move(*text));
  }
  return texts;
}

// To the first place that takes it, and to any other that has an older text.
void Notes::write(std::string_view name, std::string_view subject, const std::string& text) const {
  bool is_kept = false;
  for (const fs::path& file : files(name, subject)) {
    const std::optional<std::string> noted = try_read_file(file);
    // A project that has been moved or deleted is not made again.
    std::error_code ignored;
    if (file.parent_path() == second_ && !fs::exists(second_.parent_path(), ignored)) continue;
    try {
      if (noted ? noted != text : !is_kept) replace_file(file, text, 0600);
      is_kept = true;
    } catch (const FileError&) {
      is_kept |= noted && noted->size() == text.size() && overwrite_file(file, text);
    }
  }
}

void Notes::remove(std::string_view name, std::string_view subject) const {
  std::error_code ignored;
  for (const fs::path& file : files(name, subject)) fs::remove(file, ignored);
}

}  // namespace quorra::study
