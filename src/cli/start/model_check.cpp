#include "cli/start/model_check.h"

#include "api/client/access.h"
#include "api/client/model.h"
#include "launcher/files/model_guard.h"
#include "platform/os/files.h"
#include "study/config/study_file.h"
#include "study/directory/code_record.h"
#include "study/directory/entries.h"

namespace quorra::cli {
namespace {

namespace fs = std::filesystem;

// Nothing where no run could be launched, as on a host that has only the study file.
std::optional<protocol::Model> model_of(const study::Study& study, const fs::path& directory,
                                        bool with_inputs) try {
  if (study.runs.command.empty()) return std::nullopt;
  launcher::ModelFiles files(study, directory);
  return with_inputs ? files.model() : files.without_inputs();
} catch (const fs::filesystem_error&) {
  return std::nullopt;
}

// 0.4.0 recorded no model. Its command is known, but its templates only as they are now.
std::optional<protocol::Model> last_model_of(study::Study study, const fs::path& directory) try {
  study.runs = study::read_study(study::StudyDirectory(directory)).runs;
  return model_of(study, directory, false);
} catch (const UserError&) {
  return std::nullopt;  // the start reports it, or mends it
}

}  // namespace

ModelCheck::ModelCheck(const study::Study& study, const fs::path& directory, bool is_same,
                       bool launches)
    : is_same_(is_same), launches_(launches) {
  const bool has_begun = study::StudyDirectory::holds_study(directory);
  model_ = model_of(study, directory, launches || is_same);
  if (!model_ || !has_begun) return;
  if (launches) unsure_ = launcher::ModelFiles(study, directory).unsure_parts();
  if (!is_same_) launcher::check_noted_model(directory, *model_, unsure_);
  last_ = last_model_of(study, directory);
  is_a_change_ = last_ && last_ != model_of(study, directory, false);
}

void ModelCheck::settle(const study::StudyDirectory& directory) const {
  if (!model_) return;
  api::ApiClient api(api::api_access(directory));
  const nlohmann::json recorded = api.get("/v1/model");
  if (recorded.at("digest").is_null()) {
    const bool has_runs = recorded.at("runs") > 0;
    const bool had_a_launcher = is_there(directory.path() / study::Entry::kRuns);
    if (!launches_ && !(last_ && had_a_launcher) && !(is_a_change_ && has_runs)) return;
    if (last_ && (had_a_launcher || has_runs)) api::offer_model(api, {*last_});
  }
  const bool is_same =
      is_same_ || api::only_adds_inputs(*model_, recorded) ||
      launcher::only_names_what_was_asked(directory.path(), *model_, recorded.at("parts"));
  const nlohmann::json answer = api::offer_model(api, {*model_, is_same});
  launcher::note_model(directory.path(), answer);
  const std::string objection = api::objection_to(*model_, answer, unsure_);
  if (!objection.empty()) throw UserError(objection + ".");
  if (is_same_ || answer.at("runs") == 0) {
    launcher::FirstVersions(directory.path()).forget();
    if (study::CodeRecord::read(directory.path())) study::CodeRecord::begin(directory.path());
  }
  if (launches_ && answer.at("parts") != recorded.at("parts"))
    launcher::note_unnamed(directory.path(), {});
}

}  // namespace quorra::cli
