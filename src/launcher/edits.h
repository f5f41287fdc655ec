#pragma once

#include "api/client/api_client.h"
#include "study/directory/directory.h"

namespace quorra::launcher {

// A launcher learns of its runs only from answers that name the ledger's definition. So it hears of
// an edit before it could start a run from what that has replaced. New weights change no run.
class EditWatch {
 public:
  EditWatch(study::StudyDirectory directory, study::Study study)
      : directory_(std::move(directory)), known_(std::move(study)) {}

  // Whether the answer is of a study that has been edited otherwise. Throws ApiError.
  bool shows_an_edit(const nlohmann::json& answer, api::ApiClient& client);

 private:
  study::StudyDirectory directory_;
  study::Study known_;
  std::string digest_ = study::digest_of(known_);
};

}  // namespace quorra::launcher
