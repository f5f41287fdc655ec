#include "study/directory/high_water_mark.h"

#include <fmt/format.h>

#include <algorithm>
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

}  // namespace

FileHighWaterMark::FileHighWaterMark(const StudyDirectory& directory,
                                     const std::string& coordinator)
    : directory_(directory), file_(directory.path() / Entry::kWitness / coordinator) {}

void FileHighWaterMark::begin(const std::filesystem::path& study_path) {
  replace_file(study_path / Entry::kWitness / kCreated, mark_of(0));
}

void FileHighWaterMark::lower(const StudyDirectory& directory) {
  FileHighWaterMark lowest(directory, "restored");
  if (lowest.read().value_or(0) == 0) return;
  lowest.raise(1);
  const std::filesystem::path folder = lowest.file_.parent_path();
  for (const auto& [name, text] : read_folder(folder)) {
    if (folder / name != lowest.file_) std::filesystem::remove(reach(folder / name));
  }
}

std::optional<uint64_t> FileHighWaterMark::read() {
  std::optional<uint64_t> highest;
  for (const auto& [name, text] : read_folder(file_.parent_path())) {
    if (name.starts_with(kFounders) && line_in(text)) continue;
    highest = std::max(highest.value_or(0), index_in(text));
  }
  return highest;
}

void FileHighWaterMark::raise(uint64_t index) {
  const std::lock_guard lock(raising_);
  if (index <= index_in(read_file(file_).value_or(mark_of(0))) || directory_.is_replaced()) return;
  try {
    replace_file(file_, mark_of(index));
  } catch (const UserError&) {
    // The ranks may have other disks than this one, and go on when it is full.
    if (!overwrite_file(file_, mark_of(index))) throw;
  }
  std::error_code ignored;
  std::filesystem::remove(reach(file_.parent_path() / kCreated), ignored);
}

std::set<std::string> FileHighWaterMark::founders() {
  std::set<std::string> ranks;
  for (const auto& [name, text] : read_folder(file_.parent_path())) {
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
  replace_file(file_.parent_path() / (kFounders + file_.filename().string()),
               with_checksum(fmt::format("{}", fmt::join(all, " "))));
}

}  // namespace quorra::study
