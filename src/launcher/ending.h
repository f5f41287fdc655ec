// The launcher reports to `quorra run` through files in the study's directory: how the study
// ended, and why it is waiting.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

namespace quorra::launcher {

struct Ending {
  enum class Outcome : uint8_t {
    kComplete,    // every run is in the manifest
    kSomeFailed,  // the others have used up their attempts
    kBroken,      // stopped early; the message says why, with the end of a log
    kOutOfTime,   // no other run would finish before the allocation ends
  };
  Outcome outcome = Outcome::kComplete;
  std::string message;
  std::string core_time;  // see CoreTime::describe
  std::string remarks;    // see Workspace::conclude
};

// The launcher writes it last of all. One that dies without having done so should be restarted.
void write_ending(const std::filesystem::path& study_dir, const Ending& ending);
std::optional<Ending> read_ending(const std::filesystem::path& study_dir);
std::filesystem::path ending_file(const std::filesystem::path& study_dir);
void clear_ending(const std::filesystem::path& study_dir);

// That maps.nc was written when no more runs were to come. clear_ending() takes it back.
void note_final_maps(const std::filesystem::path& study_dir);
bool has_final_maps(const std::filesystem::path& study_dir);

// Why runs are not starting, when the user would otherwise wonder; or empty.
void write_wait_reason(const std::filesystem::path& study_dir, const std::string& wait_reason);
std::string read_wait_reason(const std::filesystem::path& study_dir);
// How that reason begins while the launcher's starts are refused. The refusal follows.
constexpr std::string_view kNoRunCanStart = "no run can start, and will be tried again: ";

}  // namespace quorra::launcher
