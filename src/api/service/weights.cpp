#include "api/service/weights.h"

#include <fmt/format.h>

#include <numeric>

#include "api/service/routes.h"

namespace quorra::api {
namespace {

// No bit of it depends on their order.
double sum_of(std::vector<double> rates) {
  std::ranges::sort(rates);
  return double(std::accumulate(rates.begin(), rates.end(), 0.0L));
}

size_t set_named(const std::optional<std::string>& name, const study::Weights& weights) {
  return name ? parse_choice(*name, "set of weights", weights.sets) : 0;
}

Json describe(const RunWeights& weights, std::span<const RunId> manifest,
              const ScenarioChoice& scenario) {
  std::vector<RunId> without;
  for (size_t place = 0; place < manifest.size(); ++place) {
    if (weights.counted[place] == 0 && scenario.has(manifest[place]))
      without.push_back(manifest[place]);
  }
  Json members = {{"weights", nullptr}, {"runs_without_weight", without}};
  if (!weights.set) return members;
  members.update({{"weights", *weights.set},
                  {"counted_rate", weights.counted_rate()},
                  {"missing_rate", weights.missing_rate()}});
  return members;
}

}  // namespace

estimator::Weighting RunWeights::weighting() const {
  estimator::Weighting weighting = estimator::Weighting::of(counted, missing);
  if (partners) weighting.partners = SharedText(std::string(text_of(encode(*partners))));
  if (!strata.of_places.empty())
    weighting.strata = SharedText(std::string(text_of(encode(strata))));
  weighting.side = side;
  return weighting;
}

double RunWeights::counted_rate() const { return sum_of(counted); }
double RunWeights::missing_rate() const { return sum_of(missing); }

// A withdrawn run's event can still happen, so its rate is missing, as a failed run's is. So is
// that of a run whose partner is either.
RunWeights weigh(const study::Weights& weights, std::optional<size_t> set,
                 std::span<const RunId> manifest, const ScenarioChoice& scenario) {
  RunWeights result;
  if (set) result = {weights.sets[*set], {}, weights.rates[*set]};
  for (RunId run = 0; run < result.missing.size(); ++run) {
    if (!scenario.has(run)) result.missing[run] = 0;
  }
  if (scenario.compares()) result.partners = scenario.partners_in(manifest);
  for (size_t place = 0; place < manifest.size(); ++place) {
    const RunId run = manifest[place];
    if (set && !weights.strata.empty())
      result.strata.of_places.push_back(run < weights.strata.size() ? weights.strata[run] : 0);
    const size_t partner = result.partners ? (*result.partners)[place] : place;
    if (!scenario.has(run) || partner == ScenarioChoice::kNoPartner) {
      result.counted.push_back(0);
      continue;
    }
    const bool withdrawn = weights.withdraw(run) || weights.withdraw(manifest[partner]);
    if (set && run >= result.missing.size())
      throw http::Error(503, "this host's table of weights lacks some counted runs. Ask again.");
    result.counted.push_back(withdrawn ? 0 : set ? std::exchange(result.missing[run], 0) : 1);
    if (withdrawn && !set) result.missing.push_back(1);
  }
  for (RunId run = 0; set && run < weights.strata.size(); ++run) {
    if (result.missing.at(run) > 0)
      result.strata.absent.push_back({weights.strata[run], result.missing[run], true});
  }
  std::erase(result.missing, 0);
  return result;
}

std::optional<RunWeights> WeightChoice::at(const Snapshot& snapshot, const ScenarioChoice& scenario,
                                           Json& answer) const {
  const study::Weights& weights = *snapshot.weights;
  const bool weighted = weights.apply_to(field_.name);
  if (set_ && !weighted)
    throw http::Error(400, fmt::format("{} is not weighted. Leave out `weights`.", field_.name));
  if (const char* why = study::why_no_change_of(field_); why && scenario.compares())
    throw http::Error(400, fmt::format("for {}, compare_with {}", field_.name, why));
  const bool of_all =
      weights.withdrawn.empty() && !scenario.is_one_of_several() && !scenario.compares();
  if (!weighted && (!field_.keep_values || of_all)) {
    if (!weights.empty()) answer.update(describe({}, {}, scenario));
    return std::nullopt;
  }
  RunWeights chosen =
      weigh(weights, weighted ? std::optional(set_named(set_, weights)) : std::nullopt,
            snapshot.manifest, scenario);
  if (std::ranges::count(weights.low_is_worse, field_.name)) chosen.side = estimator::Side::kLow;
  answer.update(describe(chosen, snapshot.manifest, scenario));
  return chosen;
}

std::vector<uint32_t> withdrawn_places(const study::Weights& weights, const study::Field& field,
                                       std::span<const RunId> runs) {
  std::vector<uint32_t> places;
  for (uint32_t place = 0; field.keep_values && place < runs.size(); ++place) {
    if (weights.withdraw(runs[place])) places.push_back(place);
  }
  return places;
}

void require_rates(const Snapshot& snapshot, const study::Field& field) {
  if (snapshot.weights->give_rates_to(field.name)) return;
  throw http::Error(400,
                    fmt::format("{} has no annual rates. Those need keep_values, [weights] and "
                                "return_periods in the study file.",
                                field.name));
}

void check_weights_digest(const Call& call, const study::Weights& weights) {
  if (call.text("weights_digest").value_or(weights.digest) == weights.digest) return;
  throw http::Error(410, "the study's weights have been changed since this reading began.");
}

Json weighting_json(const study::Weights& weights, std::span<const study::Field> fields) {
  return {{"digest", weights.digest},
          {"sets", weights.sets},
          {"fields", weights.fields},
          {"return_periods", weights.return_periods},
          {"withdrawn", weights.withdrawn},
          {"confidence_warning", weights.sets.empty() ? "" : study::confidence_warning(weights)},
          {"statement", weights_statement(weights, fields)}};
}

void get_weights(RouteContext& context, const CallPtr& call) {
  context.read(call, [&context, call](const protocol::LedgerState& ledger) {
    context.offload(call, [&context, call, taken = context.snapshot(*call, ledger, kBriefPin)] {
      const Snapshot snapshot = context.with_weights(taken, *call);
      const study::Weights& weights = *snapshot.weights;
      std::optional<size_t> set;
      if (call->text("weights") || !weights.sets.empty())
        set = set_named(call->text("weights"), weights);
      const ScenarioChoice scenario(context.study_info.layout.scenarios, *call);
      const RunWeights chosen = weigh(weights, set, snapshot.manifest, scenario);
      Json answer = snapshot.describe();
      scenario.describe(snapshot, wants_whole_manifest(*call), answer);
      answer.update(describe(chosen, snapshot.manifest, scenario));
      answer["run_weight"] = chosen.counted;
      call->reply(http::Response{.text = snapshot.text_of(answer, wants_whole_manifest(*call))});
    });
  });
}

}  // namespace quorra::api
