// A model, as /v1/model and messages show it.
#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "api/client/api_client.h"
#include "protocol/ledger/model.h"

namespace quorra::api {

std::string digest_of(const protocol::Model& model);
// An object with each part's digest under its name.
nlohmann::json parts_json(const protocol::Model& model);
protocol::Model model_in(const nlohmann::json& parts);
bool has_part(const protocol::Model& model, const std::string& name);
bool covers_inputs(const protocol::Model& model);
// Such as "runs.command was changed, case/U was added".
std::string changes_between(const protocol::Model& before, const protocol::Model& after);

// Whether the model of that answer is the same, but does not cover the inputs.
bool only_adds_inputs(const protocol::Model& model, const nlohmann::json& answer);
// Offers the model to the ledger, and returns what that then has: an answer of /v1/model.
nlohmann::json offer_model(ApiClient& api, const protocol::UseModel& use);
// How `model` differs from the fixed parts of that answer, as changes_between() says; or nothing.
// Inputs are compared only if both cover them. A new one, or one of the `unsure` parts, is left
// for a run's use to decide.
std::string changes_since(protocol::Model model, const nlohmann::json& answer,
                          const std::set<std::string>& unsure = {});

using RecordedFiles = std::map<std::string, uint64_t>;
// The "parts" and "files" of an answer, for a model as the ledger has it.
nlohmann::json model_json(const protocol::Model& model);
RecordedFiles files_in(const nlohmann::json& answer);
// Adds those that the ledger lacks; or `replaces` them all, where zero removes one. Returns an
// answer of /v1/model. There must be at least one.
nlohmann::json record_files(ApiClient& api, const RecordedFiles& files, bool replaces);

}  // namespace quorra::api
