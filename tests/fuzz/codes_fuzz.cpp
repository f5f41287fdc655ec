// Replay refuses any codes, or else builds a state that can be folded into, within its memory.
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
  Buffer before;
  Bytes codes;
};

Buffer fold_noise(Case& batch) {
  std::minstd_rand random(batch.runs_before + 1);
  std::vector<float> noise((batch.runs + 1) * kSlab.cells * 2);  // Finite as doubles too.
  for (float& value : noise) value = 1 + random() % 1000;
  std::vector<const std::byte*> values;
  while (values.size() < batch.runs) {
    values.push_back(reinterpret_cast<std::byte*>(&noise[values.size() * kSlab.cells * 2]));
  }
  const Buffer after =
      Buffer::allocate(batch.estimator->state_bytes(kSlab, batch.runs_before + batch.runs));
  batch.estimator->fold(kSlab, batch.runs_before, batch.before.view(), values, after.writable(),
                        batch.codes);
  return after;
}

std::vector<Case> make_cases() {
  using enum estimator::EstimatorKind;
  std::vector<Case> cases;
  for (const auto kind : {kBracketed, kBracketedWide, kCompact}) {
    for (const auto precision : {estimator::Precision::kFloat32, estimator::Precision::kFloat64}) {
      Case next{
          estimator::make_estimator({.kind = kind, .planned_runs = 200, .gauges = {1}}, precision)};
      for (uint32_t runs : {1, 29, 5, 27, 4, 30, 3}) {
        next.runs = runs;
        const Buffer after = fold_noise(cases.emplace_back(next));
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
  Case next{batch.estimator, batch.runs_before + batch.runs, 1};
  next.before = Buffer::allocate(batch.estimator->state_bytes(kSlab, next.runs_before));
  batch.estimator->replay(kSlab, batch.runs_before, batch.before.view(),
                          {{{batch.runs, decoder.rest()}}}, next.before.writable());
  fold_noise(next);
}

std::vector<Bytes> fuzz_seeds() {
  std::vector<Bytes> seeds;
  for (const Case& batch : cases()) {
    seeds.push_back(joined({encode<uint8_t>(seeds.size()), batch.codes}));
  }
  return seeds;
}

}  // namespace quorra
