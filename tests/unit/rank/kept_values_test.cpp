#include "rank/fields/kept_values.h"

#include <gtest/gtest.h>

#include "estimator/accuracy.h"
#include "protocol/ledger/ledger.h"
#include "rank/fields/exact_maps.h"
#include "simulated/disk.h"

namespace quorra::rank {
namespace {

using estimator::Plane;
using Kind = estimator::Statistic::Kind;

constexpr uint64_t kStudy = 42;
constexpr uint32_t kCells = 2500, kSteps = 3, kRuns = 300;
constexpr double kMissing = -9999;

// One shard's files. A token is a place in the manifest, plus one.
template <class Real>
class KeptValues : public testing::Test {
 protected:
  static study::Layout make_layout() {
    const auto precision = estimator::Precision(sizeof(Real) == sizeof(double));
    study::Layout layout{.places = {{.cells = kCells}}};
    for (const char* name : {"depth", "stage"}) {
      layout.fields.push_back(
          {.name = name, .precision = precision, .steps = kSteps, .keep_values = true});
    }
    layout.sources = {{.name = "depth", .steps = kSteps},
                      {.name = "stage", .steps = kSteps, .missing = kMissing}};
    layout.cut(2512, 1);
    return layout;
  }

  // A river that is wider in some runs, with puddles, ties, both zeros and both signs.
  static Real sent(uint32_t run, SlabIndex slab, uint32_t cell) {
    const uint64_t key[] = {run, slab, cell}, draw = checksum(std::as_bytes(std::span(key)));
    if (run % 50 == 7 || (cell % 500 > run && draw % 200 > 0)) return slab < kSteps ? 0 : kMissing;
    if (cell % 7 == 0) return std::array<Real, 4>{-0.0, 0, 1, -2}[draw >> 62];
    return static_cast<Real>(double(draw >> 11) * 0x1p-50 - 2);
  }

  KeptValues() { ledger.append({1, {protocol::Settings{.run_count = kRuns}}}); }

  // Formats 7 and 8 wrote dense runs.
  std::vector<Buffer> commit(uint32_t count, bool dense = false) {
    const Epoch epoch = ledger.appended().epoch() + 1;
    protocol::Commit commit{epoch, epoch};
    std::vector<Section> table(arithmetic.bundles().size(), Section::of({}));
    std::vector<Buffer> pieces;
    std::vector<RunValues> staged;
    for (const uint32_t end = runs + count; runs < end; ++runs) {
      ledger.append({1, {protocol::Admit{runs, runs + 1}}});
      commit.tokens.push_back(runs + 1);
      const auto run = std::make_shared<StagedRun>(layout, runs + 1, std::vector<ShardId>{0});
      std::vector<Real> values;
      for (SlabIndex slab = 0; slab < layout.slabs(); ++slab) {
        for (uint32_t cell = 0; cell < kCells; ++cell) values.push_back(sent(runs, slab, cell));
        const Buffer part = Buffer::copy_of(std::as_bytes(std::span(values).last(kCells)));
        run->receive({{0, 1}, slab, {slab}, {uint32_t(part.size())}, {wire::Encoding::kDense}},
                     part);
      }
      staged.push_back({run, 0});
      pieces.push_back(Buffer::copy_of(std::as_bytes(std::span(values))));
      table.push_back(Section::of(pieces.back().view()));
    }
    if (!dense) pieces = arithmetic.keep(0, staged, std::span(table).last(count));
    pieces.insert(pieces.begin(),
                  segment_preface(kStudy, {SegmentKind::kRecord, 0, epoch, epoch, runs}, table));
    store.append({{parse_header(kStudy, pieces[0].view())}}, pieces, UINT64_MAX);
    ledger.append({1, {commit}});
    return pieces;
  }

  void archive(Epoch after, Epoch through) {
    archive_kept_values(arithmetic, kStudy, store.records(ledger.appended(), after, through),
                        store);
  }

  // Archives that overlap, and then records of both forms.
  void commit_all() {
    commit(5, true), commit(1), commit(30), commit(240), commit(4, true), commit(20);
    archive(0, 3), archive(1, 4);
  }

  std::vector<SegmentPtr> find(const wire::KeptRange& range) const {
    return find_kept_values(store, {}, ledger.appended(), range).value();
  }

  const study::Layout layout = make_layout();
  const ShardArithmetic arithmetic{layout};
  simulated::World world{1};
  simulated::SimulatedDisk disk{world};
  Volume volume{disk, kStudy, layout.slabs(), 1, arithmetic.bundles().size()};
  ShardStore store{volume, 0};
  protocol::Ledger ledger{1};
  uint32_t runs = 0;
};
using Precisions = testing::Types<float, double>;
TYPED_TEST_SUITE(KeptValues, Precisions);

TYPED_TEST(KeptValues, ComeBackBitForBitFromAnyMixtureOfFiles) {
  this->commit_all();
  for (const wire::KeptRange range :
       {wire::KeptRange{0, kRuns, 0, kCells}, {3, 280, 1000, 200, 7}, {40, 9, 2001, 3, 0}}) {
    for (const uint32_t field : {0, 1}) {
      const wire::Read read{.field = field, .steps = {2, 0, 2}, .values = range};
      Bytes right;
      for (const uint32_t step : read.steps) {
        for (uint32_t i = 0; i < range.runs * range.cells; ++i) {
          Encoder(right).put(this->sent(range.first_run + i / range.cells, field * kSteps + step,
                                        range.first_cell + i % range.cells * range.stride));
        }
      }
      const Buffer found = select_kept_values(this->arithmetic, read, this->find(range));
      EXPECT_TRUE(std::ranges::equal(found.view(), right)) << field << " " << range.first_run;
    }
  }
}

TYPED_TEST(KeptValues, GiveTheMapsThatSortingDoesAtEveryEpoch) {
  using Real = TypeParam;
  constexpr uint32_t kRows = 2, kPitch = 1000, kInRow = 200;
  estimator::MapQuestion question{
      .planes = {Plane::kUpper, Plane::kEstimate}, .first_cell = 1, .end_cell = 400, .stride = 2};
  for (const double p : {0.0, 0.7, 33.3, 50.0, 80.0, 99.0, 100.0})
    question.statistics.push_back({Kind::kPercentile, p});
  for (const double threshold : {-1e4, kMissing, -2.0, 0.0, 1.0, 2.5})
    question.statistics.push_back({Kind::kExceedance, threshold});
  const size_t layers = 2 * question.statistics.size();
  this->commit_all();

  for (const auto& [field, runs] : {std::pair{0u, 6u}, {1, 36}, {0, kRuns}, {1, kRuns}}) {
    const wire::Read read{
        .field = field, .steps = {1}, .question = question, .rows = kRows, .row_pitch = kPitch};
    std::vector<Real> found(layers * kRows * kInRow), right = found;
    for (uint32_t i = 0; i < kRows * kInRow; ++i) {
      const uint32_t row = i / kInRow, column = i % kInRow;
      std::vector<double> sorted(runs);
      for (uint32_t run = 0; run < runs; ++run)
        sorted[run] = this->sent(run, field * kSteps + 1, row * kPitch + 1 + 2 * column);
      std::ranges::sort(sorted);
      for (size_t layer = 0; layer < layers; ++layer) {
        const auto [kind, argument] = question.statistics[layer / 2];
        right[(row * layers + layer) * kInRow + column] =
            kind == Kind::kPercentile
                ? Real(estimator::exact_quantile(sorted, argument))
                : Real(sorted.end() - std::ranges::upper_bound(sorted, argument)) / Real(runs);
      }
    }
    make_maps_exact(this->arithmetic, read, this->find({0, runs}), std::vector<RunId>(runs),
                    std::as_writable_bytes(std::span(found)));
    EXPECT_EQ(found, right) << field << " " << runs;
  }
}

// Rates are whole 1024ths, so that the test's own sums are exact.
template <class Real>
double by_sorting(const estimator::Statistic& statistic, bool upper, double missing,
                  const std::map<Real, double>& rates) {
  const auto [kind, argument] = statistic;
  double all = 0, above = 0, mean = 0;
  for (const auto& [value, rate] : rates)
    all += rate, above += value > argument ? rate : 0, mean += value * rate;
  if (kind == Kind::kMean) return rates.contains(kMissing) ? NAN : mean / all;
  if (kind == Kind::kExceedance) return above / all;
  const double dry_above = kMissing > argument && rates.contains(kMissing) ? rates.at(kMissing) : 0;
  if (kind == Kind::kRate) return above - dry_above + upper * missing;
  double sum = 0;
  if (kind == Kind::kPercentile) {
    for (const auto& [value, rate] : rates) {
      if ((sum += rate) * 100 >= argument * all) return value;
    }
  }
  if ((sum = upper * missing) >= 1 / argument) return INFINITY;
  for (auto one = rates.rbegin(); one != rates.rend(); ++one) {
    if ((sum += one->second) >= 1 / argument) return one->first;
  }
  return NAN;
}

TYPED_TEST(KeptValues, GiveTheWeightedMapsThatSortingDoes) {
  using Real = TypeParam;
  constexpr uint32_t kAsked = 300;
  constexpr double kMissingRate = 3.0 / 1024;
  estimator::MapQuestion question{.statistics = {{Kind::kMean}},
                                  .planes = {Plane::kEstimate, Plane::kUpper},
                                  .end_cell = uint64_t{7} * kAsked,
                                  .stride = 7};
  for (const double p : {0.0, 0.7, 25.0, 50.0, 99.0, 100.0})
    question.statistics.push_back({Kind::kPercentile, p});
  for (const double period : {0.01, 0.5, 1.0, 8.0, 64.0, 256.0, 1e6})
    question.statistics.push_back({Kind::kLevel, period});
  for (const double threshold : {-1e4, kMissing, 0.0, 2.5}) {
    question.statistics.push_back({Kind::kExceedance, threshold});
    question.statistics.push_back({Kind::kRate, threshold});
  }
  this->commit_all();

  for (const auto& [field, runs] : {std::pair{0u, 6u}, {1, 36}, {0, kRuns}, {1, kRuns}}) {
    std::vector<double> rates(runs);
    for (uint32_t run = 0; run < runs; ++run) rates[run] = run * run % 17 / 1024.0;
    const wire::Read read{.field = field,
                          .steps = {1},
                          .question = question,
                          .weighting = estimator::Weighting::of(rates, {&kMissingRate, 1})};
    std::vector<Real> found(2 * question.statistics.size() * kAsked);
    make_maps_exact(this->arithmetic, read, this->find({0, runs}), std::vector<RunId>(runs),
                    std::as_writable_bytes(std::span(found)));
    for (uint32_t i = 0; i < kAsked; ++i) {
      std::map<Real, double> by_value;
      for (uint32_t run = 0; run < runs; ++run) {
        if (rates[run] > 0) by_value[this->sent(run, field * kSteps + 1, 7 * i)] += rates[run];
      }
      for (size_t layer = 0; layer < 2 * question.statistics.size(); ++layer) {
        const auto right =
            Real(by_sorting(question.statistics[layer / 2], layer % 2, kMissingRate, by_value));
        const Real value = found[layer * kAsked + i];
        ASSERT_TRUE((layer < 2 ? std::abs(value - right) < 0.01 : value == right) ||
                    (std::isnan(value) && std::isnan(right)))
            << value << " for " << right << " in layer " << layer << " of " << runs << " runs";
      }
    }
  }
}

TYPED_TEST(KeptValues, TakeAtMostHalfAByteMoreThanTheWetOnes) {
  for (int epoch = 0; epoch < 30; ++epoch) this->commit(kRuns / 30);
  this->archive(0, 30);
  double wet = 0, bytes = 0;
  for (uint32_t i = 0; i < kRuns * 2 * kSteps * kCells; ++i) {
    const SlabIndex slab = i / kRuns % (2 * kSteps);
    wet += this->sent(i % kRuns, slab, i / kRuns / (2 * kSteps)) != (slab < kSteps ? 0 : kMissing);
  }
  for (const SegmentPtr& archive : this->store.archives(this->ledger.appended(), 0))
    bytes += double(archive->bytes());
  EXPECT_NEAR(bytes / wet, sizeof(TypeParam) + 0.25, 0.25);
}

TYPED_TEST(KeptValues, AFlippedBitIsFoundByAReadOfItsWindowAndByNoOther) {
  const std::vector<Buffer> pieces = this->commit(6);
  pieces.back().writable().back() ^= std::byte{1};
  const SegmentPtr record = record_in_memory(kStudy, pieces);
  const auto read = [&](uint64_t cell) {
    return select_kept_values(this->arithmetic,
                              {.field = 1, .steps = {2}, .values = wire::KeptRange{0, 6, cell, 1}},
                              {&record, 1});
  };

  EXPECT_NO_THROW(read(0));
  EXPECT_FALSE(record->damaged());
  EXPECT_THROW(read(kCells - 1), CorruptData);
  EXPECT_TRUE(record->damaged());
}

}  // namespace
}  // namespace quorra::rank
