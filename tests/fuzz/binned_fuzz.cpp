// A binned field's part that passes its check can be counted and read. Summaries refuse any other
// bytes, whether they come as a run's codes or as a summary, or else stay within their memory.
#include <hwy/targets.h>

#include "../unit/estimator/binned/coded_study.h"
#include "estimator/moments/regressor.h"
#include "harness.h"

namespace quorra {
namespace {

using namespace estimator;
using namespace estimator::binned;

enum Role : uint8_t { kPart, kCodes, kSummary, kRoles };
constexpr uint32_t kCells = 40, kSteps = 2, kRuns = 16, kCases = 4;

Quantile input_of(uint32_t run) { return static_cast<Quantile>(run * 40503); }

// Half of its runs are counted.
CodedStudy study_of(uint8_t which) {
  Spec spec{{0.01, which & 2 ? 0.01 : 0},
            which & 1 ? Precision::kFloat64 : Precision::kFloat32,
            which & 2 ? -9999. : 0};
  spec.options.gauges = {CodedStudy::kFirstCell + 1};
  spec.options.thresholds = {0.123};
  spec.options.moments = true;
  if (which == 1) spec.options.inputs = {input_of};
  CodedStudy study(spec, kCells, kSteps);
  for (uint32_t run = 0; run < kRuns; ++run) {
    if (run == kRuns / 2) study.count();
    study.add_run([&](uint32_t step, uint32_t cell) {
      return cell % 5 == 0 ? spec.dry : cell == 39 ? 0x1p70 * run : (cell + run + step) / 8. - 1;
    });
  }
  return study;
}

void use(const CodedStudy& study, const History& history) {
  using Kind = Statistic::Kind;
  MapQuestion question{
      {{Kind::kMinimum}, {Kind::kPercentile, 50}, {Kind::kExceedance, 1}, {Kind::kKurtosis}},
      kAllPlanes};
  if (study.summaries->needs_run_ids()) {
    static const Regression regression = [] {
      Regressor regressor(std::vector<std::vector<Quantile>>(1));
      for (uint32_t run = 0; run < kRuns; ++run) regressor.add(std::array{input_of(run)});
      return regressor.regress().regression;
    }();
    question.statistics.push_back({Kind::kSensitivity});
    question.regression = regression;
  }
  ByStep<Bytes> out;
  study.summaries->map(history, 0b10, question, std::vector<uint16_t>{33, 39}, out[0]);
  study.summaries->count(history, study.all_steps(), out);
  AccuracySummary accuracy;
  study.summaries->add(history, 1, AccuracyQuestion{}, accuracy);
}

void add_and_use(CodedStudy study, ByteView part) {
  study.add_parts(std::array{Bytes(), Bytes(part.begin(), part.end())});
  try {
    use(study, study.history(0));
    study.count();
    use(study, study.history(0));
  } catch (const CorruptData& error) {
    throw std::logic_error(error.what());
  }
}

}  // namespace

void fuzz(ByteView input) {
  static const auto studies = [] {
    std::vector<CodedStudy> all;
    for (uint8_t which = 0; which < kCases; ++which) all.push_back(study_of(which));
    return all;
  }();
  static const std::vector<int64_t> targets = hwy::SupportedAndGeneratedTargets();
  Decoder decoder(input);
  const uint8_t which = decoder.next<uint8_t>(), role = decoder.next<uint8_t>() % kRoles;
  hwy::SetSupportedTargetsForTest(targets[which / 2 / kCases % targets.size()]);
  const CodedStudy& study = studies[which % kCases];
  if (role == kPart) {
    study.codec->check(study.slab(1), decoder.rest());
    return add_and_use(study_of(which % kCases), decoder.rest());
  }
  History history = study.history(0);
  std::vector<History::WetRun> wet(history.wet.begin(), history.wet.end());
  history.wet = wet;
  if (which / kCases % 2) history.counted += 100'000;  // so that counts have 32 bits
  const Padded bytes(decoder.rest());
  (role == kCodes ? wet[0].codes : history.summaries)[1] = bytes.view();
  use(study, history);
}

std::vector<Bytes> fuzz_seeds() {
  std::vector<Bytes> seeds;
  for (uint8_t which = 0; which < kCases; ++which) {
    const CodedStudy study = study_of(which);
    const History history = study.history(0);
    Bytes part{std::byte{0}};
    put_sized(history.wet[1].codes[1], part);
    seeds.push_back(joined({encode(which), encode<uint8_t>(kPart), part}));
    seeds.push_back(joined({encode(which), encode<uint8_t>(kCodes), history.wet[1].codes[1]}));
    seeds.push_back(joined({encode(which), encode<uint8_t>(kSummary), history.summaries[1]}));
  }
  return seeds;
}

}  // namespace quorra
