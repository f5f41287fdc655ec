#include "api/service/model_routes.h"

#include <fmt/format.h>

#include "api/client/model.h"
#include "protocol/ledger/recorded_files.h"

namespace quorra::api {
namespace {

// The versions that the first `runs` of the manifest may have been launched from; or all of them.
Json versions_json(const protocol::LedgerState& ledger, std::optional<Epoch> epoch = {}) {
  const uint32_t runs = ledger.at(epoch.value_or(ledger.epoch())).runs;
  Json answer = {
      {"runs", runs}, {"digest", nullptr}, {"parts", Json::object()}, {"versions", Json::array()}};
  std::string statement;
  std::optional<protocol::Model> last;
  answer["files"] = Json::object();
  for (const auto& [parts, runs_before] : ledger.models().versions()) {
    if (epoch && runs_before >= runs) break;
    const protocol::Model model = fixed_parts(parts);
    answer.update(api::model_json(parts));
    const std::string digest = digest_of(model);
    const std::string changes = last ? changes_between(*last, model) : "";
    const std::string counted = runs_before == 1 ? "1 run" : fmt::format("{} runs", runs_before);
    if (last && only_adds_inputs(model, {{"parts", parts_json(*last)}, {"runs", runs}})) {
      statement += fmt::format(" With {} counted, the scripts and other inputs were added: {}.",
                               counted, digest);
    } else if (last) {
      statement += fmt::format(" With {} counted, {}, which was declared to be the same model: {}.",
                               counted, changes, digest);
    } else {
      statement = fmt::format("The command and the {} have the digest {}.",
                              covers_inputs(model) ? "inputs" : "templates", digest);
      if (runs_before > 0)
        statement += fmt::format(" None was recorded for the first {} of the runs.", runs_before);
    }
    answer["versions"].push_back(
        {{"digest", digest}, {"runs_before", runs_before}, {"changes", changes}});
    last = model;
  }
  if (last) answer["digest"] = digest_of(*last);
  answer["statement"] = statement;
  return answer;
}

}  // namespace

void get_model(RouteContext& context, const CallPtr& call) {
  context.read(call, [call](const protocol::LedgerState& ledger) {
    call->reply(versions_json(ledger, call->number("epoch", ledger.epoch())));
  });
}

// Nothing is written unless it changes something, so that a study starts on full disks too.
void post_models(RouteContext& context, const CallPtr& call) {
  const Json body = call->body({"parts", "files", "same"});
  const char* const key = body.contains("files") ? "files" : "parts";
  protocol::UseModel use = {model_in(body.at(key)), body.value("same", false)};
  const size_t longest =
      body.contains("files") ? protocol::kLongestFileName : protocol::kLongestPartName;
  const auto is_unfit = [&](const protocol::ModelPart& part) {
    return part.name.size() > longest || part.name.empty() || part.name[0] == '\0' ||
           part.name[0] == protocol::kFileMark;
  };
  if (use.model.empty() || use.model.size() > protocol::kMostModelParts ||
      std::ranges::any_of(use.model, is_unfit)) {
    throw http::Error(400, fmt::format("'{}' must have 1 to {} names, of up to {} bytes.", key,
                                       protocol::kMostModelParts, longest));
  }
  if (body.contains("files")) {
    for (protocol::ModelPart& file : use.model) file.name.insert(0, 1, protocol::kFileMark);
  }
  const auto reply = [call](const protocol::LedgerState& ledger) {
    call->reply(versions_json(ledger));
  };
  context.read(call, [=, &context](const protocol::LedgerState& ledger) {
    const uint32_t counted = ledger.at(ledger.epoch()).runs;
    if (!ledger.models().would_change(use, counted, ledger.running().size())) return reply(ledger);
    context.submit(call, {use}, reply);
  });
}

}  // namespace quorra::api
