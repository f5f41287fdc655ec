#include "launcher/edits.h"

#include "api/client/definition.h"
#include "study/config/weight_keys.h"

namespace quorra::launcher {

bool EditWatch::shows_an_edit(const nlohmann::json& answer, api::ApiClient& client) {
  const bool has_runs = answer.contains("open") || answer.contains("granted");
  if (!has_runs || answer.value("definition", "") == digest_) return false;
  study::Study published = api::published_study(client, directory_);
  const std::string digest = study::digest_of(published);
  if (digest == digest_ || !study::changes_only_weights(known_, published)) return true;
  if (!known_.runs.stop_at.empty() && published.runs.count != known_.runs.count) return true;
  known_ = std::move(published);
  digest_ = digest;
  return false;
}

}  // namespace quorra::launcher
