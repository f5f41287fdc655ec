#include "study/directory/high_water_mark.h"

#include <algorithm>
#include <charconv>

#include "platform/base/errors.h"
#include "platform/os/files.h"

namespace quorra::study {
namespace {

// A damaged file reads as 1: the study has been founded, and nothing more is known.
uint64_t index_in(const std::string& text) {
  uint64_t index = 1;
  std::from_chars(text.data(), text.data() + text.size(), index);
  return index;
}

}  // namespace

FileHighWaterMark::FileHighWaterMark(const StudyDirectory& directory,
                                     const std::string& coordinator)
    : directory_(directory), file_(directory.path() / Entry::kWitness / coordinator) {}

void FileHighWaterMark::begin(const std::filesystem::path& study_path) {
  replace_file(study_path / Entry::kWitness / "created", "0\n");
}

std::optional<uint64_t> FileHighWaterMark::read() {
  std::optional<uint64_t> highest;
  for (const auto& [name, text] : read_folder(file_.parent_path())) {
    highest = std::max(highest.value_or(0), index_in(text));
  }
  return highest;
}

void FileHighWaterMark::raise(uint64_t index) {
  const std::lock_guard lock(raising_);
  try {
    if (index <= index_in(read_file(file_).value_or("0")) || directory_.is_replaced()) return;
    replace_file(file_, std::to_string(index) + "\n");
    std::error_code ignored;
    std::filesystem::remove(file_.parent_path() / "created", ignored);
  } catch (const UserError&) {
    // The high-water mark may trail by any amount, and a full disk is reported by the ranks.
  }
}

}  // namespace quorra::study
