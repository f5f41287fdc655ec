#include "launcher/files/model_guard.h"

#include "api/client/access.h"
#include "api/client/model.h"
#include "launcher/scheduler.h"
#include "platform/os/files.h"
#include "study/directory/entries.h"

namespace quorra::launcher {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

// Once a run has counted, the model changes only on the user's word, so there is no hurry to hear.
constexpr auto kAskAgainAfter = 5s;

std::filesystem::path note_in(const std::filesystem::path& study_dir) {
  return study_dir / study::Entry::kLauncher / "model";
}

std::string between_slashes(const std::set<std::string>& names) {
  std::string text;
  for (const std::string& name : names) text += '/' + name;
  return text + '/';
}

std::filesystem::path unnamed_in(const std::filesystem::path& study_dir) {
  return study_dir / study::Entry::kLauncher / "unnamed";
}

StartRefused unrecorded(const api::ApiError& error) {
  return StartRefused(std::string("its model could not be recorded: ") + error.what(),
                      !error.temporary());
}

}  // namespace

void hold_to_one_model(ModelFiles& files, const study::StudyDirectory& directory,
                       const std::atomic<bool>& stop) {
  const auto api = std::make_shared<api::ApiClient>(api::api_access(directory), 0ms,
                                                    [&stop] { return stop.load(); });
  files.record_with([api, path = directory.path()](const auto& news, bool replaces) {
    try {
      const nlohmann::json answer = api::record_files(*api, news, replaces);
      note_model(path, answer);
      return api::files_in(answer);
    } catch (const api::ApiError& error) {
      throw unrecorded(error);
    }
  });
  files.approve_with([&files, api, name = std::string(), timeline = directory.timeline(),
                      path = directory.path(),
                      ask_at = std::optional<Clock::time_point>()](bool has_changed) mutable {
    if (has_changed) ask_at.reset();
    if (ask_at && Clock::now() < *ask_at) return name;
    nlohmann::json answer;
    try {
      answer = api::offer_model(*api, {files.model()});
    } catch (const api::ApiError& error) {
      if (ask_at) return name;
      throw unrecorded(error);
    }
    ask_at.reset();
    note_model(path, answer);
    if (!files.objection_to(answer).empty()) {
      files.forget();  // the user may have declared an edit, or undone one
      const std::string objection = files.objection_to(answer);
      if (!objection.empty()) throw UserError(objection);
    }
    if (answer.at("runs") > 0) ask_at = Clock::now() + kAskAgainAfter;
    return name = timeline + answer.at("versions").at(0).at("digest").get<std::string>();
  });
}

void note_model(const std::filesystem::path& study_dir, const nlohmann::json& answer) try {
  if (answer.at("digest").is_null()) return;
  const std::string note = nlohmann::json{{"parts", answer.at("parts")},
                                          {"files", answer.at("files")},
                                          {"runs", answer.at("runs") > 0 ? 1 : 0}}
                               .dump();
  if (try_read_file(note_in(study_dir)) != note) replace_hint(note_in(study_dir), note);
} catch (const FileError&) {
  // The ledger has it.
}

std::optional<nlohmann::json> noted_model(const std::filesystem::path& study_dir) try {
  auto note = nlohmann::json::parse(try_read_file(note_in(study_dir)).value_or(""));
  if (!note.contains("files") || !note["files"].is_object())  // as in stored format 12
    note = {{"parts", note}, {"runs", 1}};
  api::model_in(note.at("parts"));
  api::files_in(note);
  return note.at("runs") > 0 ? std::optional(note) : std::nullopt;
} catch (const nlohmann::json::exception&) {
  return std::nullopt;
}

void note_unnamed(const std::filesystem::path& study_dir, const std::set<std::string>& names) {
  if (names.empty()) return remove_file(unnamed_in(study_dir));
  replace_hint(unnamed_in(study_dir), between_slashes(names));
}

std::set<std::string> unnamed_at_first(const std::filesystem::path& study_dir,
                                       std::set<std::string> now, bool has_counted_runs) {
  const std::filesystem::path note = study_dir / study::Entry::kLauncher / "unnamed-at-first";
  const std::optional<std::string> names = has_counted_runs ? read_file(note) : std::nullopt;
  if (!names) replace_file(note, between_slashes(now));
  std::erase_if(now, [&](const std::string& name) {
    return names && names->find('/' + name + '/') == names->npos;
  });
  return now;
}

bool only_names_what_was_asked(const std::filesystem::path& study_dir, protocol::Model model,
                               const nlohmann::json& parts) {
  const std::string names = try_read_file(unnamed_in(study_dir)).value_or("");
  const auto was_asked_for = [&](const protocol::ModelPart& part) {
    if (!part.name.starts_with(protocol::kInputPart) || parts.contains(part.name)) return false;
    const std::string path = part.name.substr(std::strlen(protocol::kInputPart));
    return names.find('/' + path.substr(0, path.find('/')) + '/') != names.npos;
  };
  return std::erase_if(model, was_asked_for) > 0 && model == api::model_in(parts);
}

}  // namespace quorra::launcher
