// Replay refuses any codes, and load() any checkpoint, or else builds a state that can be folded
// into and read, within its memory.
#include <random>

#include "estimator/estimator.h"
#include "harness.h"

namespace quorra {
namespace {

constexpr estimator::Slab kSlab{.cells = estimator::kTileCells + 3};

// One batch of runs, and the state that it follows.
struct Case {
  std::shared_ptr<const estimator::Estimator> estimator;
  uint32_t runs_before = 0;
  uint32_t runs = 0;
  estimator::SlabState before;
  Bytes codes;
};

estimator::SlabState fold_noise(Case& batch) {
  std::minstd_rand random(batch.runs_before + 1);
  std::vector<float> noise((batch.runs + 1) * kSlab.cells * 2);  // Finite as doubles too.
  for (float& value : noise) value = 1 + random() % 1000;
  std::vector<const std::byte*> values;
  while (values.size() < batch.runs) {
    float* const run = &noise[values.size() * kSlab.cells * 2];
    std::fill_n(run, batch.runs_before < 60 ? 4 : 2, 7);  // cells that sleep, and some that wake
    values.push_back(reinterpret_cast<std::byte*>(run));
  }
  estimator::Foresight foresight;
  return batch.estimator->fold(kSlab, batch.before, estimator::RunList(values), foresight,
                               batch.codes);
}

std::vector<Case> make_cases() {
  using enum estimator::EstimatorKind;
  std::vector<Case> cases;
  for (const auto& [kind, moments, slotted] : {std::tuple{kBracketed, false, false},
                                               {kCompact, false, false},
                                               {kStated, false, false},
                                               {kCompact, true, false},
                                               {kStated, false, true}}) {
    for (const auto precision : {estimator::Precision::kFloat32, estimator::Precision::kFloat64}) {
      Case next{estimator::make_estimator(
          {.kind = kind,
           .planned_runs = 200,
           .gauges = {1},
           .stated = {{1, 2, 4, 2, 1}, {200}, 16},
           .moments = moments,
           .inputs = {[](uint32_t run) { return estimator::Quantile(run); }},
           .stays_slotted = slotted},
          precision)};
      for (uint32_t runs : {1, 29, 5, 27, 4, 30, 3}) {
        next.runs = runs;
        const estimator::SlabState after = fold_noise(cases.emplace_back(next));
        next = {next.estimator, next.runs_before + runs, 0, after};
      }
    }
  }
  return cases;
}

const std::vector<Case>& cases() {
  static const std::vector<Case> all = make_cases();
  return all;
}

}  // namespace

void fuzz(ByteView input) {
  Decoder decoder(input);
  const Case& batch = cases()[decoder.next<uint8_t>() % cases().size()];
  const estimator::Estimator& estimator = *batch.estimator;
  const bool is_checkpoint = decoder.next<uint8_t>() % 2;
  Case next{batch.estimator, batch.runs_before + batch.runs, 12};
  next.before = is_checkpoint ? estimator.load(kSlab, next.runs_before, decoder.rest())
                              : estimator.replay(kSlab, batch.before,
                                                 {{{batch.runs, Buffer::copy_of(decoder.rest())}}});
  Bytes answer;
  estimator.answer(kSlab, fold_noise(next), {{estimator::AccuracyQuestion{}}}, answer);
}

std::vector<Bytes> fuzz_seeds() {
  std::vector<Bytes> seeds;
  for (uint8_t index = 0; Case batch : cases()) {
    seeds.push_back(joined({encode(index), encode<uint8_t>(0), batch.codes}));
    Bytes saved;
    batch.estimator->save(kSlab, fold_noise(batch), saved);
    seeds.push_back(joined({encode(index++), encode<uint8_t>(1), saved}));
  }
  return seeds;
}

}  // namespace quorra
