#include "api/export/gauges.h"

#include <fmt/format.h>

#include "api/client/decoding.h"

namespace quorra::api {
namespace {

constexpr size_t kValuesAtOnce = 1 << 21;    // that a coordinator gathers for one answer
constexpr size_t kValuesPerPercentile = 10;  // that take as much memory as it does

double number_in(const nlohmann::json& value) {
  if (value.is_null()) return NAN;
  return value == "never" ? INFINITY : value.get<double>();
}

std::vector<double> fetch_split(ApiClient& client, const Contents& contents,
                                const study::FieldSpec& field, size_t split) try {
  const size_t percentiles = contents.percentiles.size(), gauges = field.gauges.size();
  const size_t series = std::max<size_t>(
      1, kValuesAtOnce / (contents.manifest.size() + kValuesPerPercentile * percentiles));
  const size_t steps_at_once = std::min<size_t>(series, field.steps);
  const size_t gauges_at_once = series / steps_at_once;
  const size_t skipped = contents.steps_skipped(field);
  std::vector<double> values(percentiles * field.steps * gauges);
  for (size_t gauge = 0; gauge < gauges; gauge += gauges_at_once) {
    for (size_t step = 0; step < field.steps; step += steps_at_once) {
      const size_t some_gauges = std::min(gauges_at_once, gauges - gauge);
      const size_t some_steps = std::min(steps_at_once, field.steps - step);
      const nlohmann::json answer = client.get(
          fmt::format("/v1/gauges/{}?epoch={}&percentiles={}&gauges={}:{}&steps={}:{}", field.name,
                      contents.epoch, fmt::join(contents.percentiles, ","), gauge,
                      gauge + some_gauges, skipped + step, skipped + step + some_steps) +
          contents.query(field, split));
      for (size_t g = 0; g < some_gauges; ++g) {
        const nlohmann::json& one = answer.at("gauges").at(g);
        if (answer.at("epoch") != contents.epoch || one.at("cell") != field.gauges[gauge + g]) {
          throw ApiError::bad_answer("/v1/gauges", "it is not what was asked for");
        }
        for (size_t p = 0; p < percentiles; ++p) {
          for (size_t s = 0; s < some_steps; ++s) {
            values[(p * field.steps + step + s) * gauges + gauge + g] =
                number_in(one.at("quantiles").at(p).at(s));
          }
        }
      }
    }
  }
  return values;
} catch (const nlohmann::json::exception& fault) {
  throw ApiError::bad_answer("/v1/gauges", fault.what());
}

}  // namespace

std::vector<double> fetch_gauges(ApiClient& client, const Contents& contents,
                                 const study::FieldSpec& field) {
  std::vector<double> values;
  for (size_t split = 0; split < places_in(contents.splits(field)); ++split)
    std::ranges::copy(fetch_split(client, contents, field, split), std::back_inserter(values));
  return values;
}

void fetch_gauge_values(ApiClient& client, const Contents& contents, MapFile& file) try {
  const size_t runs = contents.manifest.size();
  if (runs == 0) return;
  const size_t steps_at_once = kValuesAtOnce / runs + 1;
  for (const study::FieldSpec& field : contents.fields) {
    for (size_t gauge = 0; gauge < field.gauges.size(); ++gauge) {
      for (size_t step = 0; step < field.steps; step += steps_at_once) {
        if (const std::string why = contents.options.why_give_up(); !why.empty())
          throw std::runtime_error(why);
        const size_t steps = std::min(steps_at_once, field.steps - step);
        const size_t first = contents.steps_skipped(field) + step;
        const std::string answer = client.get_bytes(
            fmt::format("/v1/values/{}?epoch={}&cells={}&steps={}:{}&weights_digest={}", field.name,
                        contents.epoch, field.gauges[gauge], first, first + steps,
                        contents.study.weights.digest));
        const ByteView values =
            read_map(bytes_of(answer), {{"field", field.name},
                                        {"epoch", contents.epoch},
                                        {"run_ids", contents.manifest},
                                        {"dtype", estimator::name_of(field.precision)},
                                        {"shape", {runs, steps, 1}}});
        write_runs(contents, {field, step, steps, gauge, 1, 0, runs}, values, file,
                   &MapFile::write_gauge);
      }
    }
  }
} catch (const CorruptData& fault) {
  throw ApiError::bad_answer("/v1/values", fault.what());
}

}  // namespace quorra::api
