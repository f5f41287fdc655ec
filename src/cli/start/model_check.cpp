#include "cli/start/model_check.h"

#include <fmt/core.h>

#include "api/client/access.h"
#include "api/client/model.h"
#include "launcher/ending.h"
#include "launcher/files/model_guard.h"
#include "platform/os/files.h"
#include "study/config/study_file.h"
#include "study/config/weight_keys.h"
#include "study/directory/entries.h"

namespace quorra::cli {
namespace {

namespace fs = std::filesystem;

// Nothing where no run could be launched, as on a host that has only the study file.
std::optional<protocol::Model> model_of(const study::Study& study, const fs::path& directory) try {
  if (study.runs.command.empty()) return std::nullopt;
  return launcher::ModelFiles(study, directory).without_inputs();
} catch (const fs::filesystem_error&) {
  return std::nullopt;
}

// Unless this command launches runs, only the command and the templates are compared.
struct Files : launcher::ModelFiles {
  Files(const study::Study& study, const fs::path& directory, bool with_inputs,
        const nlohmann::json& recorded)
      : ModelFiles(study, directory), with_inputs(with_inputs) {
    hold_to(api::model_in(recorded.at("parts")), recorded.at("runs") > 0, api::files_in(recorded));
    offered = with_inputs ? model() : without_inputs();
  }

  void check(const nlohmann::json& recorded) {
    const std::string objection =
        objection_to(recorded, with_inputs ? Purpose::kLaunch : Purpose::kServe);
    if (!objection.empty()) throw UserError(objection + ".");
  }

  bool with_inputs;
  protocol::Model offered;
};

std::optional<study::Study> last_study_in(const fs::path& directory) try {
  return study::read_study(study::StudyDirectory(directory));
} catch (const UserError&) {
  return std::nullopt;  // the start reports it, or mends it
}

// The first one in which a row that both have differs; or empty.
std::string edited_column_of_weights(const study::Study& before, const study::Study& edited) {
  const study::ParameterTable &old = before.design.given, &now = edited.design.given;
  for (const std::string& name : study::columns_of_weights_alone(before)) {
    const size_t was = std::ranges::find(old.names, name) - old.names.begin();
    const size_t is = std::ranges::find(now.names, name) - now.names.begin();
    if (was == old.names.size()) continue;
    if (is == now.names.size()) return name;
    for (size_t row = 0; row < std::min(old.rows.size(), now.rows.size()); ++row) {
      if (old.rows[row][was] != now.rows[row][is]) return name;
    }
  }
  return "";
}

bool may_open_the_table(const study::Study& study, const fs::path& directory) try {
  return launcher::ModelFiles(study, directory).may_open_the_table();
} catch (const std::runtime_error&) {
  return true;  // this host lacks the scripts
}

}  // namespace

void check_weights_were_no_input(const study::Study& before, const study::Study& edited,
                                 const study::StudyDirectory& directory) {
  const std::string column = edited_column_of_weights(before, edited);
  if (column.empty() || before.runs.command.empty()) return;
  const nlohmann::json recorded = api::ApiClient(api::api_access(directory)).get("/v1/model");
  if (recorded.at("runs") == 0 || !api::covers_inputs(api::model_in(recorded.at("parts"))) ||
      !may_open_the_table(edited, directory.path()))
    return;
  throw UserError(fmt::format(
      "the column {} of {} was changed after runs had counted, and the solver may open that table. "
      "If it used the column, its runs would keep their old inputs under the new weights.\n  "
      "Nothing was changed. If the solver does not use that column, give the same command with "
      "--same-model. Otherwise undo the change, or use another --dir for a new study.",
      column, edited.design.file.string()));
}

ModelCheck::ModelCheck(const study::Study& study, const fs::path& directory, bool is_same,
                       bool launches)
    : study_(study), is_same_(is_same), launches_(launches) {
  const bool has_begun = study::StudyDirectory::holds_study(directory);
  model_ = model_of(study, directory);
  if (!model_ || !has_begun) return;
  idle_since_ns_ = study::time_of_change(launcher::ending_file(directory));
  if (const auto note = is_same_ ? std::nullopt : launcher::noted_model(directory)) {
    Files files(study, directory, launches, *note);
    if (!launcher::only_names_what_was_asked(directory, files.offered, note->at("parts")))
      files.check(*note);
  }
  before_ = last_study_in(directory);
  if (!before_) return;
  study::Study last =
      study;  // 0.4.0 recorded no model. Its templates are known only as they are now
  last.runs = before_->runs;
  try {
    last_ = model_of(last, directory);
  } catch (const UserError&) {
    // A template has gone.
  }
  if (edited_column_of_weights(*before_, study).empty()) before_.reset();
  is_a_change_ = before_ || (last_ && last_ != model_);
}

void ModelCheck::settle(const study::StudyDirectory& directory) const {
  if (!model_) return;
  if (before_ && !is_same_) check_weights_were_no_input(*before_, study_, directory);
  api::ApiClient api(api::api_access(directory));
  const nlohmann::json recorded = api.get("/v1/model");
  if (recorded.at("digest").is_null()) {
    const bool has_runs = recorded.at("runs") > 0;
    const bool had_a_launcher = is_there(directory.path() / study::Entry::kRuns);
    if (!launches_ && !(last_ && had_a_launcher) && !(is_a_change_ && has_runs)) return;
    if (last_ && (had_a_launcher || has_runs)) api::offer_model(api, {*last_});
  }
  Files files(study_, directory.path(), launches_ || is_same_, recorded);
  const bool is_same =
      is_same_ || api::only_adds_inputs(files.offered, recorded) ||
      launcher::only_names_what_was_asked(directory.path(), files.offered, recorded.at("parts"));
  nlohmann::json answer = api::offer_model(api, {files.offered, is_same});
  if (files.with_inputs && (is_same_ || answer.at("runs") == 0)) {
    files.record_with([&](const auto& news, bool replaces) {
      return api::files_in(answer = api::record_files(api, news, replaces));
    });
    files.accept_changes(idle_since_ns_);
  }
  launcher::note_model(directory.path(), answer);
  files.check(nlohmann::json(answer));
  if (launches_ && answer.at("parts") != recorded.at("parts"))
    launcher::note_unnamed(directory.path(), {});
}

}  // namespace quorra::cli
