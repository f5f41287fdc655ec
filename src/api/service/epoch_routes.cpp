#include "api/service/basis.h"
#include "api/service/routes.h"
#include "api/service/weights.h"

namespace quorra::api {
namespace {

// An answer with more ids than this is a long list.
constexpr size_t kFewValues = 20'000;

// An object with a list for each parameter. As one tree, it would take many times the room.
std::string columns_text(const study::ParameterTable& table, std::span<const RunId> runs) {
  std::string text;
  for (size_t column = 0; column < table.names.size(); ++column) {
    Json values = Json::array();
    for (const RunId run : runs)
      values.push_back(parameter_json(table.rows.at(run)[column], table.type_of(column)));
    text +=
        (column ? "," : "") + http::json_text(table.names[column]) + ":" + http::json_text(values);
  }
  return "{" + text + "}";
}

std::span<const RunId> part_asked(const Call& call, std::span<const RunId> manifest) {
  return manifest.subspan(call.number("first", manifest.size()).value_or(0));
}

void show_manifest(RouteContext& context, const CallPtr& call,
                   const protocol::LedgerState& ledger) {
  const Epoch epoch = epoch_asked(*call, ledger);
  const Snapshot snapshot = {
      .epoch = epoch,
      .manifest = context.manifests.of(ledger.manifest(epoch)),
      .uncounted = context.tally.uncounted(ledger, epoch, context.study_info.layout.scenarios)};
  context.offload(call, [&context, call, snapshot, count = ledger.settings().run_count] {
    const std::span<const RunId> runs = part_asked(*call, snapshot.manifest);
    Json answer = context.with_weights(snapshot, *call).describe();
    add_run_scenario(context.study_info.layout.scenarios, runs, answer);
    std::string text = text_with_runs(answer, "run_ids", runs);
    if (call->flag("parameters", false)) {
      text.back() = ',';
      text += "\"parameters\":" + columns_text(*context.study_info.parameters(count), runs) + "}";
    }
    call->reply(http::Response{.text = std::move(text)});
  });
}

}  // namespace

void get_manifest(RouteContext& context, const CallPtr& call) {
  context.read(call, [&context, call](const protocol::LedgerState& ledger) {
    const size_t runs = part_asked(*call, ledger.manifest(epoch_asked(*call, ledger))).size();
    const size_t each = call->flag("parameters", false) ? context.study_info.parameter_bytes : 0;
    if (runs <= kFewValues && runs * each <= kShortListBytes)
      return show_manifest(context, call, ledger);
    context.long_lists.await_turn(call, std::bind_front(show_manifest, std::ref(context)));
  });
}

void get_snapshot(RouteContext& context, const CallPtr& call) {
  context.read(call, [&context, call](const protocol::LedgerState& ledger) {
    const bool brief = call->flag("brief", false);
    const Duration lifetime = brief ? kBriefPin : context.study_info.study.server.pin_lifetime;
    const bool with_manifest = wants_whole_manifest(*call);
    Snapshot snapshot = context.snapshot(*call, ledger, lifetime);
    if (!brief) context.keep_in_memory(snapshot);
    Json members = {{"bookmark", context.bookmark(ledger)},
                    {"epoch_bookmark", context.bookmark(ledger, snapshot.epoch)},
                    {"pin_seconds", seconds(lifetime)},
                    {"planned_runs", ledger.settings().run_count},
                    {"uncounted_by_scenario", snapshot.uncounted.by_scenario},
                    {"failed", context.tally.failed(ledger)}};
    context.offload(call, [&context, call, with_manifest, snapshot = std::move(snapshot),
                           members = std::move(members)] {
      const Snapshot weighed = context.with_weights(snapshot, *call);
      Json answer = weighed.describe(context.study_info.layout);
      answer.update(members);
      answer["weighting"] = weighting_json(*weighed.weights, context.study_info.layout.fields);
      answer["basis"] = basis_of(*context.study_info.latest());
      answer.update(context.study_info.name_definition(members["planned_runs"]));
      call->reply(http::Response{.text = snapshot.text_of(answer, with_manifest)});
    });
  });
}

void get_holders(RouteContext& context, const CallPtr& call) {
  context.read(call, [&context, call](const protocol::LedgerState& ledger) {
    const Snapshot snapshot = context.snapshot(*call, ledger, kBriefPin);
    context.offload(call, [&context, call, snapshot, placement = context.share_placement(ledger)] {
      Json answer = context.with_weights(snapshot, *call).describe();
      answer.update({{"proposal", snapshot.proposal},
                     {"uncounted_by_scenario", snapshot.uncounted.by_scenario},
                     {"rounded_fields", snapshot.rounded_fields},
                     {"placement_version", placement->version},
                     {"addresses", placement->ranks}});
      std::map<Address, size_t> numbers;
      for (const std::vector<Address>& holders : placement->holders) {
        Json& listed = answer["holders"].emplace_back();
        for (const Address& address : holders) {
          const auto [rank, is_new] = numbers.try_emplace(address, numbers.size());
          if (is_new) answer["ranks"].push_back(address);
          listed.push_back(rank->second);
        }
      }
      call->reply(http::Response{.text = snapshot.text_of(answer, /*with_manifest=*/true)});
    });
  });
}

void get_epochs(RouteContext& context, const CallPtr& call) {
  context.read(call, [&context, call](const protocol::LedgerState& ledger) {
    std::vector<uint32_t> runs;
    const Epoch first = call->number("first", UINT32_MAX).value_or(0);
    for (Epoch epoch = first; epoch <= ledger.epoch(); ++epoch)
      runs.push_back(ledger.at(epoch).runs);
    context.offload(call, [call, runs = std::move(runs)] { call->reply(Json{{"runs", runs}}); });
  });
}

}  // namespace quorra::api
