#include "study/directory/spare.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <array>
#include <fstream>

#include "platform/base/bytes.h"
#include "platform/os/descriptor_limit.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"

namespace quorra::study {
namespace {

namespace fs = std::filesystem;

constexpr size_t kSealSize = 17;

bool is_sealed(std::string_view name, std::string_view contents) {
  return contents.size() >= kSealSize &&
         contents.ends_with(seal_of(name, contents.substr(0, contents.size() - kSealSize)));
}

std::optional<std::string> text_in(Entry entry, std::optional<std::string> spare) {
  if (!spare || !is_sealed(name_of(entry), *spare)) return std::nullopt;
  spare->resize(spare->size() - kSealSize);
  return spare;
}

// A secret stays as open as it was: to its owner alone, or to a group.
int mode_of(const fs::path& study_path, Entry entry) {
  if (entry != Entry::kSecret) return mode_within(study_path);
  for (const fs::path& file : {study_path / entry, spare_of(study_path, entry)}) {
    if (is_there(file))
      return 0600 | (static_cast<int>(fs::status(reach(file)).permissions()) & 0040);
  }
  return 0600;
}

}  // namespace

std::string seal_of(std::string_view name, std::string_view text) {
  return fmt::format("{:016x}\n", checksum(bytes_of(text), checksum(bytes_of(name))));
}

std::string seal_on_spare(const fs::path& study_path, Entry entry) {
  std::string seal(kSealSize, '\0');
  std::ifstream(reach(spare_of(study_path, entry)))
      .seekg(-std::streamoff{kSealSize}, std::ios::end)
      .read(seal.data(), kSealSize);
  return seal;
}

std::string sealed(std::string_view name, std::string_view text) {
  std::string whole;
  whole.reserve(text.size() + kSealSize);
  whole.append(text).append(seal_of(name, text));
  return whole;
}

std::optional<std::string> unsealed(std::string_view name, std::string_view contents) {
  if (!is_sealed(name, contents)) return std::nullopt;
  return std::string(contents.substr(0, contents.size() - kSealSize));
}

fs::path spare_of(const fs::path& study_path, Entry entry) {
  return study_path / Entry::kSpare / entry;
}

int mode_within(const fs::path& study_path) {
  return mode_of(study_path, Entry::kSecret) == 0600 ? 0600 : 0644;
}

bool has_contents(const fs::path& file, std::string_view contents) {
  bool is_same = false;
  look([&] {
    const Descriptor input(open_file(file.c_str(), O_RDONLY));
    std::array<char, 16384> block;
    for (std::string_view rest = contents; input;) {
      const ssize_t size = TEMP_FAILURE_RETRY(::read(input.get(), block.data(), block.size()));
      if (size < 0) break;
      is_same = size == 0 && rest.empty();
      if (size == 0 || !rest.starts_with(std::string_view(block.data(), size))) return true;
      rest.remove_prefix(size);
    }
    return false;
  });
  return is_same;
}

void store_with_spare(const fs::path& study_path, Entry entry, std::string_view text) {
  const auto store = [&](const fs::path& file, std::string_view contents) {
    if (!has_contents(file, contents)) replace_file(file, contents, mode_of(study_path, entry));
  };
  store(spare_of(study_path, entry), sealed(name_of(entry), text));
  store(study_path / entry, text);
}

std::optional<std::string> read_with_spare(const fs::path& study_path, Entry entry) {
  const fs::path spare = spare_of(study_path, entry);
  if (auto text = text_in(entry, try_read_file(spare))) return text;
  if (auto text = read_file(study_path / entry)) return text;
  return text_in(entry, read_file(spare));  // which throws if it is only unreadable
}

bool mend_from_spare(const fs::path& study_path, Entry entry) {
  const auto text = text_in(entry, read_file(spare_of(study_path, entry)));
  if (!text || has_contents(study_path / entry, *text)) return false;
  replace_file(study_path / entry, *text, mode_of(study_path, entry));
  return true;
}

void renew_spare(const fs::path& study_path, Entry entry) {
  const fs::path spare = spare_of(study_path, entry);
  std::optional<std::string> text = text_in(entry, read_file(spare));
  if (!text) text = read_file(study_path / entry);
  if (text) replace_file(spare, sealed(name_of(entry), *text), mode_of(study_path, entry));
}

}  // namespace quorra::study
