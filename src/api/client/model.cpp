#include "api/client/model.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "protocol/ledger/recorded_files.h"

namespace quorra::api {
namespace {

constexpr size_t kMostChangesNamed = 8;
constexpr size_t kMostBytesAtOnce = 100 << 10;

std::string in_hex(uint64_t digest) { return fmt::format("{:016x}", digest); }

}  // namespace

bool has_part(const protocol::Model& model, const std::string& name) {
  return std::ranges::binary_search(model, name, {}, &protocol::ModelPart::name);
}

bool covers_inputs(const protocol::Model& model) { return has_part(model, protocol::kOtherInputs); }

std::string digest_of(const protocol::Model& model) { return in_hex(checksum(encode(model))); }

nlohmann::json parts_json(const protocol::Model& model) {
  nlohmann::json parts = nlohmann::json::object();
  for (const auto& [name, digest] : model) parts[name] = in_hex(digest);
  return parts;
}

protocol::Model model_in(const nlohmann::json& parts) {
  protocol::Model model;
  for (const auto& [name, digest] : parts.get<std::map<std::string, std::string>>())
    model.push_back({name, std::strtoull(digest.c_str(), nullptr, 16)});
  return model;
}

std::string changes_between(const protocol::Model& before, const protocol::Model& after) {
  std::map<std::string, std::pair<std::optional<uint64_t>, std::optional<uint64_t>>> parts;
  for (const auto& [name, digest] : before) parts[name].first = digest;
  for (const auto& [name, digest] : after) parts[name].second = digest;
  std::vector<std::string> changes;
  for (const auto& [name, digests] : parts) {
    const auto& [was, now] = digests;
    if (was == now) continue;
    changes.push_back(name + (!was ? " was added" : now ? " was changed" : " was removed"));
  }
  if (const size_t count = changes.size(); count > kMostChangesNamed) {
    changes.resize(kMostChangesNamed);
    changes.push_back(fmt::format("and {} more", count - kMostChangesNamed));
  }
  return fmt::to_string(fmt::join(changes, ", "));
}

bool only_adds_inputs(const protocol::Model& model, const nlohmann::json& answer) {
  return covers_inputs(model) && !covers_inputs(model_in(answer.at("parts"))) &&
         changes_since(model, answer).empty();
}

nlohmann::json offer_model(ApiClient& api, const protocol::UseModel& use) {
  nlohmann::json answer =
      api.post("/v1/models", {{"parts", parts_json(use.model)}, {"same", use.is_same}});
  return !use.is_same && only_adds_inputs(use.model, answer) ? offer_model(api, {use.model, true})
                                                             : answer;
}

std::string changes_since(protocol::Model model, const nlohmann::json& answer,
                          const std::set<std::string>& unsure) {
  protocol::Model recorded = model_in(answer.at("parts"));
  const auto is_input = [](const auto& part) {
    return part.name.starts_with(protocol::kInputPart);
  };
  std::erase_if(model,
                [&](const auto& part) { return is_input(part) && !has_part(recorded, part.name); });
  if (!covers_inputs(recorded)) {
    // Such a record may also lack templates that look like logs or study files, and have results.
    std::erase_if(model, [&](const protocol::ModelPart& part) {
      const std::string suffix = std::filesystem::path(part.name).extension();
      return !has_part(recorded, part.name) && (suffix == ".out" || suffix == ".toml");
    });
    if (answer.at("parts").dump().find(".quorra-results") != std::string::npos)
      std::erase_if(recorded, [&](const auto& part) { return !has_part(model, part.name); });
  }
  if (!covers_inputs(model)) std::erase_if(recorded, is_input);
  // Whether attempts get a needless copy of a program depends on how near it lies to the project.
  const std::string outside = protocol::kInputPart + std::string("../");
  std::erase_if(recorded, [&](const protocol::ModelPart& part) {
    return part.name.starts_with(outside) && !has_part(model, part.name) &&
           std::ranges::binary_search(
               model, protocol::ModelPart{protocol::kInputPart + part.name.substr(outside.size()),
                                          part.digest});
  });
  for (protocol::Model* one : {&recorded, &model})
    std::erase_if(*one, [&](const auto& part) { return unsure.contains(part.name); });
  return recorded == model ? "" : changes_between(recorded, model);
}

nlohmann::json model_json(const protocol::Model& model) {
  nlohmann::json files = nlohmann::json::object();
  for (const auto& [name, digest] : recorded_files(model)) files[name.substr(1)] = in_hex(digest);
  return {{"parts", parts_json(fixed_parts(model))}, {"files", std::move(files)}};
}

RecordedFiles files_in(const nlohmann::json& answer) {
  RecordedFiles files;
  for (auto& [name, digest] : model_in(answer.value("files", nlohmann::json::object())))
    files.emplace(std::move(name), digest);
  return files;
}

nlohmann::json record_files(ApiClient& api, const RecordedFiles& files, bool replaces) {
  nlohmann::json answer;
  for (auto next = files.begin(); next != files.end();) {
    protocol::Model some;
    for (size_t bytes = 0;
         next != files.end() && bytes < kMostBytesAtOnce && some.size() < protocol::kMostModelParts;
         bytes += next++->first.size())
      some.push_back({next->first, next->second});
    answer = api.post("/v1/models", {{"files", parts_json(some)}, {"same", replaces}});
  }
  return answer;
}

}  // namespace quorra::api
