#include "ending.h"

#include <nlohmann/json.hpp>

#include "platform/os/files.h"
#include "platform/os/held_folder.h"
#include "study/directory/entries.h"

namespace quorra::launcher {

NLOHMANN_JSON_SERIALIZE_ENUM(Ending::Outcome, {{Ending::Outcome::kBroken, "broken"},
                                               {Ending::Outcome::kComplete, "complete"},
                                               {Ending::Outcome::kOutOfTime, "out_of_time"},
                                               {Ending::Outcome::kSomeFailed, "some_failed"}})

namespace {

constexpr std::string_view kEndingFile = "ending.json";
constexpr std::string_view kFinalMapsFile = "final-maps";
constexpr std::string_view kWaitReasonFile = "notice.txt";

}  // namespace

std::filesystem::path ending_file(const std::filesystem::path& study_dir) {
  return study_dir / study::Entry::kLauncher / kEndingFile;
}

void write_ending(const std::filesystem::path& study_dir, const Ending& ending) {
  const nlohmann::json json = {{"outcome", ending.outcome},
                               {"message", ending.message},
                               {"core_time", ending.core_time},
                               {"remarks", ending.remarks}};
  replace_file(ending_file(study_dir),
               json.dump(2, ' ', false, nlohmann::json::error_handler_t::replace));
}

std::optional<Ending> read_ending(const std::filesystem::path& study_dir) {
  const std::optional<std::string> text = try_read_file(ending_file(study_dir));
  if (!text) return std::nullopt;
  try {
    const auto json = nlohmann::json::parse(*text);
    return Ending{json.at("outcome"), json.at("message"), json.at("core_time"),
                  json.value("remarks", "")};
  } catch (const nlohmann::json::exception&) {
    return std::nullopt;  // the next launcher writes it again
  }
}

void clear_ending(const std::filesystem::path& study_dir) {
  for (const std::string_view file : {kEndingFile, kFinalMapsFile, kWaitReasonFile})
    std::filesystem::remove(reach(study_dir / study::Entry::kLauncher / file));
}

void note_final_maps(const std::filesystem::path& study_dir) {
  replace_file(study_dir / study::Entry::kLauncher / kFinalMapsFile, "");
}

bool has_final_maps(const std::filesystem::path& study_dir) {
  return is_there(study_dir / study::Entry::kLauncher / kFinalMapsFile);
}

// The reason may be a full disk. The line's end makes the file keep a block for that.
void write_wait_reason(const std::filesystem::path& study_dir, const std::string& wait_reason) {
  const std::filesystem::path file = study_dir / study::Entry::kLauncher / kWaitReasonFile;
  try {
    replace_file(file, wait_reason + '\n');
  } catch (const FileError& error) {
    if (!lacks_room(error.code()) || !overwrite_file(file, wait_reason + '\n')) throw;
  }
}

std::string read_wait_reason(const std::filesystem::path& study_dir) {
  std::string line =
      try_read_file(study_dir / study::Entry::kLauncher / kWaitReasonFile).value_or("");
  if (line.ends_with('\n')) line.pop_back();
  return line;
}

}  // namespace quorra::launcher
