#include "study/directory/left_inputs.h"

#include <fmt/core.h>
#include <glob.h>

#include <algorithm>
#include <fstream>
#include <functional>
#include <ranges>
#include <regex>
#include <sstream>
#include <thread>

#include "platform/os/files.h"
#include "platform/os/held_folder.h"
#include "study/directory/shared_inputs.h"

namespace quorra::study {
namespace {

namespace fs = std::filesystem;

constexpr size_t kPiece = 16 << 20;  // a deck that spells its own path fits in one
constexpr auto kTick = std::chrono::milliseconds(10);  // of files' times

uint64_t digest_without(std::string_view text, std::string_view word, uint64_t digest) {
  for (size_t at = 0; (at = text.find(word)) != text.npos; text.remove_prefix(at + word.size()))
    digest = checksum(bytes_of(text.substr(0, at)), digest);
  return checksum(bytes_of(text), digest);
}

bool has_a_match(const fs::path& work_dir, const std::string& path) {
  static const std::regex kSpecial(R"([\\*?[])"), kNumber(R"(\d([\d.e+-]*\d)?)");
  const auto escaped = [](const std::string& text) {
    return std::regex_replace(text, kSpecial, R"(\$&)");
  };
  const std::string pattern =
      escaped(reach(work_dir / "")) + '/' + std::regex_replace(escaped(path), kNumber, "[0-9]*");
  glob_t found = {};
  const int result = ::glob(pattern.c_str(), GLOB_NOSORT, nullptr, &found);
  ::globfree(&found);
  return result == 0;
}

}  // namespace

fs::path note_of_job(const fs::path& work_dir, const char* kind) {
  return work_dir.parent_path() / kJobNotes / (work_dir.filename().native() + '.' + kind);
}

std::optional<uint64_t> LeftInputs::find(const std::string& path) const {
  const auto at = std::ranges::lower_bound(inputs, path, {}, &Input::path);
  return at != inputs.end() && at->path == path ? std::optional(at->digest) : std::nullopt;
}

void LeftInputs::add(const std::string& path, uint64_t digest) {
  if (!find(path))
    inputs.insert(std::ranges::lower_bound(inputs, path, {}, &Input::path), {path, digest});
}

// One entry serves for a whole series, so that thousands of snapshots cost one search.
void LeftInputs::add_series(const std::string& path) {
  const auto is_a_digit = [](unsigned char letter) { return std::isdigit(letter) != 0; };
  const auto is_its_series = [&](const Input& one) {
    const auto letters = std::views::filter(std::not_fn(is_a_digit));
    return one.digest == kAnyMatch && std::ranges::equal(one.path | letters, path | letters) &&
           std::ranges::any_of(one.path, is_a_digit) == std::ranges::any_of(path, is_a_digit);
  };
  if (std::ranges::none_of(inputs, is_its_series)) add(path, kAnyMatch);
}

uint64_t LeftInputs::digest_of(const fs::path& path) const {
  const fs::file_status status = fs::symlink_status(reach(path));
  if (!fs::exists(status)) return kAbsent;
  if (fs::is_symlink(status))
    return digest_without(fs::read_symlink(reach(path)).native(), tree, kNoFile);
  if (!fs::is_regular_file(status)) return kNoFile;
  std::ifstream file(reach(path));
  std::string piece(std::min<uint64_t>(fs::file_size(reach(path)) + 1, kPiece), '\0');
  uint64_t digest = 0;
  while (file) {
    const size_t size = file.read(piece.data(), std::ssize(piece)).gcount();
    digest = digest_without({piece.data(), size}, tree, digest);
  }
  if (!file.eof()) throw FileError("read", path, errno);
  return digest;
}

std::string LeftInputs::first_unlike(const fs::path& work_dir) const {
  for (const auto& [path, digest] : inputs) {
    const bool is_alike = digest == kAnything || digest == kAnyMatch
                              ? fs::exists(fs::symlink_status(reach_name(work_dir / path))) ||
                                    (digest == kAnyMatch && has_a_match(work_dir, path))
                              : digest_of(work_dir / path) == digest;
    if (!is_alike) return path;
  }
  return "";
}

std::optional<Attachment> Attachment::of(const fs::path& work_dir) {
  const fs::path note = note_of_job(work_dir, kAttachedNote);
  const std::optional<FileState> state = FileState::of(note);
  if (!state) return std::nullopt;
  Attachment attachment = {state->written_ns};
  std::istringstream names(read_file(note).value_or(""));
  for (std::string name; std::getline(names, name, '/');) attachment.names.insert(name);
  return attachment;
}

void note_attach(const fs::path& work_dir) {
  const fs::path note = note_of_job(work_dir, kAttachedNote);
  if (!is_there(note_of_job(work_dir, kExpectedNote)) || is_there(note)) return;
  const bool awaits_a_visit = first_visit_to(work_dir) == 0;
  std::string names;
  for (const fs::path& entry : list_folder(work_dir)) names += entry.filename().native() + '/';
  if (awaits_a_visit) await_a_visit(work_dir);
  std::this_thread::sleep_for(kTick);
  replace_file(note, names);
}

void check_inputs_are_as_left(const fs::path& work_dir) {
  const auto note = read_file(note_of_job(work_dir, kExpectedNote));
  const std::string unlike = note ? decode<LeftInputs>(bytes_of(*note)).first_unlike(work_dir) : "";
  if (unlike.empty()) return;
  replace_hint(note_of_job(work_dir, kUnlikeNote), unlike);
  throw UserError(fmt::format(
      "{} is not as the run's earlier jobs left it. Set runs.continued_inputs", unlike));
}

}  // namespace quorra::study
