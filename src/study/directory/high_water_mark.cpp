#include "study/directory/high_water_mark.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <sstream>

#include "platform/base/bytes.h"
#include "platform/base/errors.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"
#include "study/directory/notes.h"

namespace quorra::study {
namespace {

const std::string kCreated = "created";
const std::string kName = "name";
const std::string kNote = "mark";
const std::string kFounders = "founders-";
// Each file has a twin, or a bad sector could not be passed over without hiding a rollback.
const std::string kTwin = ".twin";

std::string with_checksum(std::string_view line) {
  return fmt::format("{}\n{:016x}\n", line, checksum(bytes_of(line)));
}

// Nothing if the file is damaged.
std::optional<std::string> line_in(const std::string& text) {
  const std::string line = text.substr(0, text.find('\n'));
  return text == with_checksum(line) ? std::optional(line) : std::nullopt;
}

struct Level {
  uint64_t index = 0;
  HighWaterMark::Terms terms;

  // A damaged file reads as 1: the study may have been founded, and nothing more is known from it.
  static Level in(const std::optional<std::string>& text) {
    Level mark;
    if (!text) return mark;
    std::istringstream line(line_in(*text).value_or(""));
    if (!(line >> mark.index)) return {1};
    line >> mark.terms.any >> mark.terms.across_hosts;
    return mark;
  }
  // All are of one length, so that a mark can be overwritten.
  std::string text() const {
    return with_checksum(fmt::format("{:020} {:020} {:020}", index, terms.any, terms.across_hosts));
  }
  void include(const Level& other) {
    index = std::max(index, other.index), terms.include(other.terms);
  }
  bool operator==(const Level&) const = default;
};

std::array<std::filesystem::path, 2> twins(const std::filesystem::path& file) {
  return {file, FileHighWaterMark::twin_of(file)};
}

// Less any that is damaged, and whose twin is sound.
std::map<std::string, std::string> read_marks(const std::filesystem::path& folder) {
  const auto has_a_twin = [&](const std::string& name) {
    return name == kName || name == Notes::kRecord ||
           line_in(try_read_file(folder / FileHighWaterMark::twin_of(name)).value_or(""))
               .has_value();
  };
  std::map<std::string, std::string> files = read_folder(folder, has_a_twin);
  files.erase(kName), files.erase(Notes::kRecord);
  std::erase_if(files,
                [&](const auto& file) { return !line_in(file.second) && has_a_twin(file.first); });
  return files;
}

std::optional<Level> highest_mark(const std::filesystem::path& folder,
                                  const std::vector<std::string>& notes) {
  std::optional<Level> highest;
  for (const std::string& note : notes)
    (highest ? *highest : highest.emplace()).include(Level::in(note));
  for (const auto& [name, text] : read_marks(folder)) {
    if (name.starts_with(kFounders) && line_in(text)) continue;
    (highest ? *highest : highest.emplace()).include(Level::in(text));
  }
  return highest;
}

// Nothing if there can be no note.
std::optional<std::string> subject_of_note(const StudyDirectory& directory) {
  const auto name = try_read_file(directory.path() / Entry::kWitness / kName);
  return name ? std::optional(directory.timeline() + *name) : std::nullopt;
}

}  // namespace

FileHighWaterMark::FileHighWaterMark(const StudyDirectory& directory,
                                     const std::string& coordinator)
    : directory_(directory), file_(directory.path() / Entry::kWitness / coordinator) {}

std::string FileHighWaterMark::twin_of(const std::string& name) {
  return name.ends_with(kTwin) ? name.substr(0, name.size() - kTwin.size()) : name + kTwin;
}

void FileHighWaterMark::begin(const std::filesystem::path& study_path) {
  for (const auto& file : twins(study_path / Entry::kWitness / kCreated))
    replace_file(file, Level().text());
}

void FileHighWaterMark::lower(const StudyDirectory& directory) {
  FileHighWaterMark lowest(directory, "restored");
  if (lowest.read().value_or(0) == 0) return;
  lowest.raise(1);
  const std::filesystem::path folder = lowest.file_.parent_path();
  for (const auto& [name, text] : read_folder(folder, [](const std::string&) { return true; })) {
    if (std::ranges::count(twins(lowest.file_), folder / name) == 0)
      std::filesystem::remove(reach(folder / name));
  }
}

void FileHighWaterMark::give_a_name(const StudyDirectory& directory) try {
  const std::filesystem::path file = directory.path() / Entry::kWitness / kName;
  if (!is_there(file)) replace_file(file, timeline_of(StudyDirectory::new_secret()));
} catch (const FileError&) {
  // The next start tries again.
}

void FileHighWaterMark::copy_to_notes(const StudyDirectory& directory, uint64_t published) try {
  const std::optional<std::string> subject = subject_of_note(directory);
  if (!subject) return;
  const Notes notes(directory.path());
  Level mark = highest_mark(directory.path() / Entry::kWitness, notes.read(kNote, *subject))
                   .value_or(Level());
  mark.include({published});
  if (mark.index > 1 && !directory.is_replaced()) notes.write(kNote, *subject, mark.text());
} catch (const FileError&) {
  // Likewise the next call.
}

FileHighWaterMark& FileHighWaterMark::heed_notes() {
  if (const auto subject = subject_of_note(directory_))
    noted_ = Notes(directory_.path()).read(kNote, *subject);
  return *this;
}

std::optional<uint64_t> FileHighWaterMark::read() {
  const std::optional<Level> highest = highest_mark(file_.parent_path(), noted_);
  return highest ? std::optional(highest->index) : std::nullopt;
}

HighWaterMark::Terms FileHighWaterMark::terms() {
  return highest_mark(file_.parent_path(), noted_).value_or(Level()).terms;
}

void FileHighWaterMark::raise_to(uint64_t index, Terms terms) {
  const std::lock_guard lock(raising_);
  const Level own = Level::in(try_read_file(file_)),
              twin = Level::in(try_read_file(twin_of(file_)));
  if (std::max(own.index, twin.index) <= 1) {  // unless one is sound, neither may be passed over
    for (const auto& file : twins(file_)) read_file(file);
  }
  Level mark{index, terms};
  mark.include(own), mark.include(twin);
  if ((mark == own && mark == twin) || directory_.is_replaced()) return;
  // A new file takes several times the work. While both are sound, a torn one leaves its twin.
  const auto overwrite = [&](const auto& file) { return overwrite_file(file, mark.text()); };
  if (has_raised_ && std::min(own.index, twin.index) > 1 &&
      std::ranges::all_of(twins(file_), overwrite))
    return;
  for (const auto& file : twins(file_)) {
    try {
      replace_file(file, mark.text());
    } catch (const UserError&) {
      // The ranks may have other disks than this one, and go on when it is full.
      if (!overwrite(file)) throw;
    }
  }
  has_raised_ = true;
  std::error_code ignored;
  for (const auto& file : twins(file_.parent_path() / kCreated))
    std::filesystem::remove(reach(file), ignored);
}

std::set<std::string> FileHighWaterMark::founders() {
  std::set<std::string> ranks;
  for (const auto& [name, text] : read_marks(file_.parent_path())) {
    if (!name.starts_with(kFounders)) continue;
    std::istringstream names(line_in(text).value_or(""));
    for (std::string rank; names >> rank;) ranks.insert(rank);
  }
  return ranks;
}

void FileHighWaterMark::add_founders(const std::set<std::string>& ranks) {
  std::set<std::string> all = founders();
  if (std::ranges::includes(all, ranks)) return;
  all.insert(ranks.begin(), ranks.end());
  for (const auto& file : twins(file_.parent_path() / (kFounders + file_.filename().string())))
    replace_file(file, with_checksum(fmt::format("{}", fmt::join(all, " "))));
}

}  // namespace quorra::study
