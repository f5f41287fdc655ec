#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "estimator/estimator.h"

namespace quorra::estimator {
namespace {

constexpr Slab kSlab{.cells = 40};
constexpr uint32_t kRuns = 900;

// The first `folded` of some runs, whose values follow from their ids.
class Runs final : public RunSource {
 public:
  Runs(std::span<const uint32_t> ids, size_t folded) : ids_(ids), folded_(folded) {}

  size_t folded() const override { return folded_; }
  size_t size() const override { return ids_.size(); }
  uint64_t id(size_t run) const override { return ids_[run]; }
  const std::byte* values(size_t run, Bytes& scratch) const override {
    std::mt19937 random(ids_[run]);
    scratch.clear();
    for (uint32_t cell = 0; cell < kSlab.cells; ++cell)
      Encoder(scratch).put(std::normal_distribution<float>()(random));
    return scratch.data();
  }

 private:
  std::span<const uint32_t> ids_;
  size_t folded_;
};

Bytes saved(const Estimator& estimator, const SlabState& state) {
  Bytes bytes;
  estimator.save(kSlab, state, bytes);
  return bytes;
}

// The estimator, and whether a table assigns the scenarios.
class ByScenario : public testing::TestWithParam<std::tuple<EstimatorKind, bool>> {
 protected:
  ByScenario() {
    EstimatorSpec spec{.kind = std::get<0>(GetParam()),
                       .percentiles = {5, 50, 95},
                       .planned_runs = kRuns / 3,
                       .gauges = {3},
                       .stated = {{1, 2, 1}, {kRuns / 3}},
                       .moments = true};
    one_ = make_estimator(spec, Precision::kFloat32);
    std::mt19937 random;
    for (uint32_t run = 0; run < kRuns && std::get<1>(GetParam()); ++run)
      scenarios_.assigned.push_back(random() % 5 == 0 ? 2 : 0);  // the second has no runs
    spec.scenarios = scenarios_;
    all_ = make_estimator(spec, Precision::kFloat32);
    std::iota(manifest_.begin(), manifest_.end(), 0);
    std::ranges::shuffle(manifest_, random);
    for (Foresight foresight; state_.runs() < kRuns;) {
      const auto rest = std::span(manifest_).subspan(state_.runs());
      const uint32_t runs = std::min<size_t>(1 + random() % 9, rest.size());
      Bytes codes;
      state_ = all_->fold(kSlab, state_, Runs(rest, runs), foresight, codes);
      log_.push_back({runs, Buffer::copy_of(codes)});
      if (random() % 2 && all_->should_settle(kSlab, state_)) state_ = all_->settle(kSlab, state_);
    }
  }

  Scenarios scenarios_{{"a", "b", "c"}};
  std::unique_ptr<const Estimator> one_, all_;
  std::vector<uint32_t> manifest_ = std::vector<uint32_t>(kRuns);
  std::vector<CodedBatch> log_;
  SlabState state_;
};

TEST_P(ByScenario, EachHasTheBitsOfAStudyByItself) {
  for (uint32_t scenario = 0; scenario < scenarios_.count(); ++scenario) {
    const std::vector<uint32_t> runs = scenarios_.runs_of(scenario, manifest_);
    Foresight foresight;
    Bytes codes;
    const SlabState alone = one_->fold(kSlab, {}, Runs(runs, runs.size()), foresight, codes);
    EXPECT_EQ(saved(*one_, state_.scenario(scenario)), saved(*one_, alone));
  }
}

TEST_P(ByScenario, AnyCheckpointAndItsLogRebuildTheState) {
  for (const size_t records : {0, 1, 60}) {
    const SlabState early = all_->replay(kSlab, {}, std::span(log_).first(records));
    const SlabState loaded = all_->load(kSlab, early.runs(), saved(*all_, early));
    EXPECT_EQ(saved(*all_, all_->replay(kSlab, loaded, std::span(log_).subspan(records))),
              saved(*all_, state_));
  }
}

TEST_P(ByScenario, DamageIsBlamedOnItsRecord) {
  EXPECT_THROW(all_->load(kSlab, kRuns - 1, saved(*all_, state_)), CorruptData);
  for (const size_t byte : {1, 5, 11}) {  // of the scenario, its runs and its size
    std::vector<CodedBatch> log = log_;
    log[7].codes = Buffer::copy_of(log[7].codes.view());
    log[7].codes.data()[byte] = std::byte{1};
    try {
      all_->replay(kSlab, {}, log);
      ADD_FAILURE() << byte;
    } catch (const CorruptBatch& error) {
      EXPECT_EQ(error.index, 7);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(, ByScenario,
                         testing::Combine(testing::Values(EstimatorKind::kBracketed,
                                                          EstimatorKind::kCompact,
                                                          EstimatorKind::kStated),
                                          testing::Bool()));

}  // namespace
}  // namespace quorra::estimator
