#include "study/bundles.h"

#include <gmock/gmock.h>

#include "estimator/estimator.h"
#include "estimator/stated/promise.h"

namespace quorra::study {
namespace {

using estimator::EstimatorKind;
using Slabs = std::vector<std::vector<SlabIndex>>;

Layout layout_of(std::vector<Field> fields, Bundling bundling) {
  Layout layout{.places = {{.cells = 40}, {.cells = 3}}, .fields = std::move(fields)};
  layout.cut(32, 1);
  layout.bundling = bundling;
  return layout;
}

Slabs slabs_in(const Layout& layout) {
  const Bundles bundles(layout);
  Slabs all;
  for (BundleIndex index = 0; index < bundles.size(); ++index) {
    all.emplace_back(bundles.slabs(index).begin(), bundles.slabs(index).end());
  }
  for (SlabIndex slab = 0; slab < layout.slabs(); ++slab) {
    EXPECT_EQ(all[bundles.position_of(slab).bundle][bundles.position_of(slab).layer], slab);
  }
  return all;
}

// Stored files depend on these two.
TEST(Bundles, AreFilledInTheOrderOfTheSlabsWithThoseOfOnePhase) {
  EXPECT_EQ(slabs_in(layout_of({{.name = "a", .steps = 5}, {.name = "b", .steps = 3}}, {2, 100})),
            (Slabs{{0, 2, 4}, {1, 3, 6}, {5, 7}}));
}

TEST(Bundles, OfAnEarlierStudyAreItsSlabs) {
  const Layout layout = layout_of({{.steps = 200}, {.steps = 2}}, {});
  const Slabs slabs = slabs_in(layout);
  ASSERT_EQ(slabs.size(), 202);
  for (SlabIndex slab = 0; slab < layout.slabs(); ++slab) {
    EXPECT_THAT(slabs[slab], testing::ElementsAre(slab));
    EXPECT_EQ(Bundles(layout).joined(1, slab).step, slab % 200);
  }
}

TEST(Bundles, NeverMixFieldsWhoseEstimatorsDiffer) {
  const std::vector<Field> fields = {{},
                                     {.precision = estimator::Precision::kFloat64},
                                     {.place = 1},
                                     {.gauges = {1}},
                                     {.thresholds = {1}},
                                     {.moments = true},
                                     {.moments = true, .inputs = {{"inflow"}}},
                                     {.tolerance = 1},
                                     {.derived = Derivation{}, .keep_values = true}};
  EXPECT_EQ(slabs_in(layout_of(fields, {1, 1000})),
            (Slabs{{0, 8}, {1}, {2}, {3}, {4}, {5}, {6}, {7}}));
}

TEST(Bundles, HaveNoCellsWhereTheirPlaceHasNone) {
  const Bundles bundles(layout_of({{.place = 1, .steps = 3}, {}}, {1, 1000}));
  EXPECT_EQ(bundles.joined(0, 0).cells, 16 + 16 + 3);
  EXPECT_EQ(bundles.joined(1, 0).cells, 0);
}

TEST(Bundles, MoveNoRoundOfAnyEstimator) {
  using enum EstimatorKind;
  for (const EstimatorKind kind : {kBracketed, kCompact, kStated}) {
    estimator::EstimatorSpec spec{.kind = kind, .planned_runs = 4000};
    if (kind == kStated) estimator::state_error(spec, 2);
    const auto own = estimator::make_estimator(spec, estimator::Precision::kFloat32);
    for (uint32_t step = 0; step < 500; ++step) {
      for (const uint32_t runs : {0, 50, 700, 3000}) {
        ASSERT_EQ(own->next_round(step % fresh_bundling(spec).phases, runs),
                  own->next_round(step, runs));
      }
    }
  }
}

}  // namespace
}  // namespace quorra::study
