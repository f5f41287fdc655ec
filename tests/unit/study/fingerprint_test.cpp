#include "study/fingerprint.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <algorithm>
#include <random>

namespace quorra::study {
namespace {

using Point = std::array<double, 3>;
using Centres = std::vector<Point>;

constexpr size_t kColumns = 400, kRows = 250;
constexpr Point kWidths = {1 / 30.0, 1 / 70.0, 10};  // one thick layer, as a 2D case has
constexpr Point kMapCoordinates = {512'000, 5'403'000, 300};

Centres flume(Point origin = {}) {
  Centres centres;
  for (size_t id = 0; id < kColumns * kRows; ++id) {
    centres.push_back({origin[0] + (id % kColumns + 0.5) * kWidths[0],
                       origin[1] + (id / kColumns + 0.5) * kWidths[1], origin[2]});
  }
  return centres;
}

// The cells are dealt out among `ranks`.
MeshFingerprint of(const Centres& centres, size_t ranks = 1, std::span<const double> widths = {}) {
  std::vector<Fingerprinter> parts(ranks);
  for (size_t id = 0; id < centres.size(); ++id) parts[id % ranks].add(id, centres[id], widths);
  Fingerprinter whole;
  for (const Fingerprinter& part : parts) whole.add(part);
  return whole.finish(3);
}

template <class Change>
Centres with_each_coordinate(Centres centres, Change change) {
  for (Point& centre : centres) std::ranges::transform(centre, centre.begin(), change);
  return centres;
}

TEST(Fingerprint, PartitionAndRoundOffMakeNoDifference) {
  const auto six_digits = [](double x) { return std::stod(fmt::format("{:.6g}", x)); };
  const auto single = [](double x) { return double{static_cast<float>(x)}; };
  const Centres near = flume({1, -1, 0}), far = flume(kMapCoordinates);
  EXPECT_FALSE(mesh_mismatch(of(near), of(near, 7)));
  EXPECT_FALSE(mesh_mismatch(of(near), of(with_each_coordinate(near, six_digits), 3)));
  EXPECT_FALSE(mesh_mismatch(of(far), of(with_each_coordinate(far, single), 3)));
}

TEST(Fingerprint, TwoSwappedCellsInAHundredThousandAreNoticed) {
  Centres centres = flume();
  const MeshFingerprint original = of(centres);
  for (size_t id = 0; id < 50; ++id) {
    std::swap(centres[id * 1001], centres[id * 1001 + 5]);
    EXPECT_TRUE(mesh_mismatch(original, of(centres))) << id;
    std::swap(centres[id * 1001], centres[id * 1001 + 5]);
  }
}

TEST(Fingerprint, RenumberingIsNoticedEvenFarFromTheOrigin) {
  const Centres centres = flume(kMapCoordinates);
  const Centres reversed(centres.rbegin(), centres.rend());
  EXPECT_TRUE(mesh_mismatch(of(centres), of(reversed)));
}

TEST(Fingerprint, AStudysMeshTakesAnyPointInsideACellButNotItsNeighbour) {
  const MeshFingerprint study = of(flume(), 1, kWidths);
  Centres inside = flume();
  std::mt19937 random(1);
  for (Point& point : inside) {
    for (size_t axis = 0; axis < 3; ++axis) {
      point[axis] += std::uniform_real_distribution(-0.5, 0.5)(random) * kWidths[axis];
    }
  }
  EXPECT_FALSE(mesh_mismatch(study, of(inside)));
  EXPECT_THAT(mesh_mismatch(study, of(flume({0, kWidths[1], 0}))),
              testing::Optional(testing::DoubleNear(kWidths[1], kWidths[1] / 2)));
}

}  // namespace
}  // namespace quorra::study
