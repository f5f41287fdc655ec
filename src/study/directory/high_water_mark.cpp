#include "study/directory/high_water_mark.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <sstream>

#include "platform/base/bytes.h"
#include "platform/base/errors.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"

namespace quorra::study {
namespace {

const std::string kCreated = "created";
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

// All are of one length, so that a mark can be overwritten.
std::string mark_of(uint64_t index) { return with_checksum(fmt::format("{:020}", index)); }

// A damaged file reads as 1: the study may have been founded, and nothing more is known from it.
uint64_t index_in(const std::string& text) {
  uint64_t index = 1;
  if (const auto line = line_in(text))
    std::from_chars(line->data(), line->data() + line->size(), index);
  return index;
}

std::array<std::filesystem::path, 2> twins(const std::filesystem::path& file) {
  return {file, FileHighWaterMark::twin_of(file)};
}

// Less any that is damaged, and whose twin is sound.
std::map<std::string, std::string> read_marks(const std::filesystem::path& folder) {
  const auto has_a_twin = [&](const std::string& name) {
    return line_in(try_read_file(folder / FileHighWaterMark::twin_of(name)).value_or(""))
        .has_value();
  };
  std::map<std::string, std::string> files = read_folder(folder, has_a_twin);
  std::erase_if(files,
                [&](const auto& file) { return !line_in(file.second) && has_a_twin(file.first); });
  return files;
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
    replace_file(file, mark_of(0));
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

std::optional<uint64_t> FileHighWaterMark::read() {
  std::optional<uint64_t> highest;
  for (const auto& [name, text] : read_marks(file_.parent_path())) {
    if (name.starts_with(kFounders) && line_in(text)) continue;
    highest = std::max(highest.value_or(0), index_in(text));
  }
  return highest;
}

void FileHighWaterMark::raise(uint64_t index) {
  const std::lock_guard lock(raising_);
  const std::optional<std::string> own = try_read_file(file_), twin = try_read_file(twin_of(file_));
  const uint64_t first = own ? index_in(*own) : 0, second = twin ? index_in(*twin) : 0;
  if (std::max(first, second) <= 1) {  // unless one is sound, neither may be passed over
    for (const auto& file : twins(file_)) read_file(file);
  }
  index = std::max({index, first, second});
  if (index == std::min(first, second) || directory_.is_replaced()) return;
  // A new file takes several times the work. While both are sound, a torn one leaves its twin.
  const auto overwrite = [&](const auto& file) { return overwrite_file(file, mark_of(index)); };
  if (has_raised_ && std::min(first, second) > 1 && std::ranges::all_of(twins(file_), overwrite))
    return;
  for (const auto& file : twins(file_)) {
    try {
      replace_file(file, mark_of(index));
    } catch (const UserError&) {
      // The ranks may have other disks than this one, and go on when it is full.
      if (!overwrite_file(file, mark_of(index))) throw;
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
