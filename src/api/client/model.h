// A model, as /v1/model and messages show it.
#pragma once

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
// How `model` differs from that of the answer, as changes_between() says; or nothing. The rules are
// those of objection_to().
std::string changes_since(protocol::Model model, const nlohmann::json& answer,
                          const std::set<std::string>& unsure = {});
// Why runs may not be launched from `model` after that answer, with the remedy; or nothing. Inputs
// are compared only if both cover them. A new one, or one of the `unsure` parts, is refused only
// once a run has tried it.
std::string objection_to(const protocol::Model& model, const nlohmann::json& answer,
                         const std::set<std::string>& unsure = {});

}  // namespace quorra::api
