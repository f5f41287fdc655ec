#include "estimator/binned/parts.h"

#include <gtest/gtest.h>

#include <cmath>
#include <random>

#include "estimator/binned/strip_codes.h"
#include "estimator/estimator.h"
#include "unit/estimator/binned/coded_study.h"

namespace quorra::estimator::binned {
namespace {

constexpr uint32_t kCells = 3 * kStripCells + 70;
const Spec kDepth{{0.01}};

// Rough in space, and smooth in time.
std::vector<float> levels(uint32_t step) {
  std::vector<float> values(kCells);
  for (uint32_t cell = 0; cell < kCells; ++cell)
    values[cell] = 1250 + cell * 37 % 101 + 0.02F * step;
  return values;
}

template <class Real>
Bytes encode(PartEncoder& encoder, uint32_t step, const std::vector<Real>& values,
             std::vector<CellSpan> present = {{0, kCells}}) {
  Bytes part;
  encoder.encode({0, kCells, step}, present, std::as_bytes(std::span(values)).data(), part);
  return part;
}

Bytes alone(const PartCodec& codec, uint32_t step, const std::vector<float>& values) {
  return encode(*codec.encoder(false), step, values);
}

TEST(Parts, ListOnlyTheWetStrips) {
  const auto codec = make_part_codec(kDepth);
  std::vector<float> values(kCells, -0.F);
  EXPECT_TRUE(alone(*codec, 0, values).empty());
  values[kStripCells + 5] = values.back() = 1e-42F;
  std::vector<uint64_t> strips;
  for_each_strip(alone(*codec, 0, values),
                 [&](uint64_t strip, ByteView) { strips.push_back(strip); });
  EXPECT_EQ(strips, (std::vector<uint64_t>{1, 3}));
}

// These were worked out from docs/internals/binned-fields.md. Stored studies depend on them.
TEST(Parts, AndSummariesHaveTheDocumentedBytes) {
  const auto bytes_of = [](ByteView view) {
    return std::vector<uint8_t>(text_of(view).begin(), text_of(view).end());
  };
  CodedStudy study(kDepth, 2, 2);
  study.add_run([](uint32_t step, uint32_t cell) { return 1 + 0.05 * cell + 0.01 * step * cell; });
  const ByStep<ByteView> codes = study.history(0).wet[0].codes;
  // The codes 60 and 63, as offsets of 3 bits above 59. Then the second rises by one.
  EXPECT_EQ(bytes_of(codes[0]),
            (std::vector<uint8_t>{1, 0x43, 59, 1, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0}));
  EXPECT_EQ(bytes_of(codes[1]), (std::vector<uint8_t>{0x41, 0x21, 4, 0, 0, 0}));
  study.count();
  const std::vector<uint8_t> summary = {1,    0,  25, 24,  // the encoding, and sizes
                                        0x43, 59, 1,  1,  0, 0, 0,
                                        0,    0,  0,  0,  0, 0, 0,  // the windows' first codes
                                        1,    5,  0,  0,  0,        // their lengths
                                        1,    3,  0,  0,  0};       // their counts
  EXPECT_EQ(bytes_of(study.history(0).summaries[0]), summary);
}

TEST(Parts, TakeAbsentCellsForDry) {
  Spec spec{.error = {0.01}, .dry = -9999};
  spec.options.gauges = {2, 4, 1030};
  const auto codec = make_part_codec(spec);
  const auto sparse = codec->encoder(true), dense = codec->encoder(true);
  const std::vector<std::vector<CellSpan>> steps = {
      {{3, 5}, {8, 0}, {900, 1200}, {kCells - 1, 1}}, {{1024, 2048}}, {}, {{0, kCells}}, {{7, 1}}};
  for (uint32_t step = 0; step < steps.size(); ++step) {
    const std::vector<float> wet = levels(step);
    std::vector<float> all(kCells, -9999), present;
    for (const auto [first, count] : steps[step]) {
      for (uint32_t cell = first; cell < first + count; ++cell)
        present.push_back(all[cell] = wet[cell]);
    }
    EXPECT_EQ(encode(*sparse, step, present, steps[step]), encode(*dense, step, all)) << step;
  }
}

TEST(Parts, HoldChangesOnlyAfterTheStepBeforeInTheSameChain) {
  const auto codec = make_part_codec(kDepth);
  const auto encoder = codec->encoder(true);
  for (const auto& [step, follows] : std::initializer_list<std::pair<uint32_t, bool>>{{1, false},
                                                                                      {2, true},
                                                                                      {2, false},
                                                                                      {4, false},
                                                                                      {3, false},
                                                                                      {7, false},
                                                                                      {8, false},
                                                                                      {9, true}}) {
    const Bytes part = encode(*encoder, step, levels(step)),
                whole = alone(*codec, step, levels(step));
    EXPECT_TRUE(follows ? part.size() < whole.size() / 4 : part == whole) << step;
  }
}

TEST(Parts, HoldChangesBesideADryMark) {
  const auto codec = make_part_codec({.error = {0.01}, .dry = -0x1p120});
  const auto shore = [](uint32_t step) {
    std::vector<float> values = levels(step);
    for (uint32_t cell = 0; cell < kCells; cell += 3) values[cell] = -0x1p120F;
    return values;
  };
  const auto encoder = codec->encoder(true);
  const size_t first = encode(*encoder, 0, shore(0)).size();
  EXPECT_LT(first, 2 * kCells);
  EXPECT_LT(encode(*encoder, 1, shore(1)).size(), first / 4);
}

TEST(Parts, AreRefusedWithChangesAtAChainsFirstStep) {
  const auto codec = make_part_codec(kDepth);
  const auto encoder = codec->encoder(true);
  encode(*encoder, 0, levels(0), {{0, 32}});
  Bytes changes = encode(*encoder, 1, levels(1), {{0, 32}});
  EXPECT_NO_THROW(codec->check({0, kCells, 1}, changes));
  EXPECT_THROW(codec->check({0, kCells, kChainSteps}, changes), CorruptData);
  changes[2] = std::byte{kInBlocks};  // so that only the block says so
  EXPECT_THROW(codec->check({0, kCells, kChainSteps}, changes), CorruptData);
}

TEST(Parts, AreRefusedForAnotherShard) {
  const auto codec = make_part_codec(kDepth);
  const Bytes part = alone(*codec, 0, levels(0));
  for (const uint32_t cells : {0u, kStripCells, kCells - 32, kCells + 32})
    EXPECT_THROW(codec->check({0, cells, 0}, part), CorruptData) << cells;
}

// Strips are checked in groups, and a walk that overruns one strip goes on into the next.
TEST(Parts, AreRefusedWhicheverOfTheirStripsHasBadBlocks) {
  const auto codec = make_part_codec(kDepth);
  const auto dry_but = [](size_t size, size_t place = 0, uint8_t head = kAllDry) {
    Bytes blocks(size);
    blocks[place] = std::byte{head};
    return blocks;
  };
  constexpr uint8_t kUnknown = kWhole + 1;
  const Bytes good = dry_but(kStripBlocks);
  const std::vector<Bytes> bad = {
      {},
      dry_but(kStripBlocks - 1),
      dry_but(kStripBlocks + 1),
      dry_but(kStripBlocks, kStripBlocks - 1, kWhole),
      dry_but(kStripBlocks, 7, kChanges),
      dry_but(kStripBlocks, kStripBlocks - 1, kUnknown),
      dry_but(kStripBlocks + kStripBlocks * kLargestBlock, kStripBlocks - 1, kUnknown)};
  for (uint32_t strips = 1; strips <= 23; ++strips) {
    const auto check_with = [&](uint32_t chosen, const Bytes& blocks) {
      Bytes part;
      for (uint32_t strip = 0; strip < strips; ++strip) {
        const size_t kept =
            kept_cells_of(kDepth).in({uint64_t{strip} * kStripCells, kStripCells, 1}).size();
        Bytes codes = dry_but(1 + kept * value_bytes(kDepth.precision), 0, kInBlocks);
        std::ranges::copy(strip == chosen ? blocks : good, std::back_inserter(codes));
        put_number(0, part);
        put_sized(codes, part);
      }
      codec->check({0, strips * kStripCells, 1}, part);
    };
    EXPECT_NO_THROW(check_with(0, good));
    for (uint32_t strip = 0; strip < strips; ++strip) {
      for (const Bytes& blocks : bad)
        EXPECT_THROW(check_with(strip, blocks), CorruptData) << strip << " of " << strips;
    }
  }
}

// Every cell has a code of its own, some are escapes, and some are gauges.
CodedStudy awkward_study(Precision precision) {
  Spec spec{.error = {0.01}, .precision = precision};
  spec.options.gauges = {CodedStudy::kFirstCell + 1, CodedStudy::kFirstCell + 40};
  return {spec, 100, 3};
}

double awkward_value(uint32_t step, uint32_t cell) {
  return cell % 7 == 0 ? 0 : cell > 90 ? 0x1p70 * cell : cell + 0.25 * step;
}

void damage(Bytes& bytes, std::mt19937& random) {
  for (uint32_t left = 1 + random() % 3; left > 0; --left)
    bytes[random() % bytes.size()] ^= std::byte(random() % 2 ? random() : 1 << random() % 8);
  if (random() % 8 == 0) bytes.resize(random() % bytes.size());
}

const MapQuestion kSome{{{Statistic::Kind::kPercentile, 50},
                         {Statistic::Kind::kMaximum},
                         {Statistic::Kind::kExceedance, 3}}};

TEST(Parts, ThatPassTheirCheckCanAlwaysBeCountedAndRead) {
  std::mt19937 random(1);
  for (const Precision precision : {Precision::kFloat32, Precision::kFloat64}) {
    CodedStudy study = awkward_study(precision);
    std::vector<Bytes> good(study.steps);
    const auto encoder = study.codec->encoder(true);
    for (uint32_t step = 0; step < study.steps; ++step) {
      std::vector<double> wide;
      for (uint32_t cell = 0; cell < study.cells; ++cell) wide.push_back(awkward_value(step, cell));
      const std::vector<float> narrow(wide.begin(), wide.end());
      const CellSpan all{0, study.cells};
      encoder->encode(study.slab(step), {&all, 1},
                      precision == Precision::kFloat64 ? std::as_bytes(std::span(wide)).data()
                                                       : std::as_bytes(std::span(narrow)).data(),
                      good[step]);
    }
    size_t refused = 0;
    for (int trial = 0; trial < 3000; ++trial) {
      std::vector<Bytes> parts = good;
      damage(parts[random() % parts.size()], random);
      try {
        study.add_parts(parts);
      } catch (const CorruptData&) {
        ++refused;
      }
      if (trial % 100 != 99) continue;
      for (uint32_t step = 0; step < study.steps; ++step) {
        for (const double figure : study.map(step, kSome)) ASSERT_TRUE(std::isfinite(figure));
        study.ask<AccuracySummary>(step, AccuracyQuestion{});
      }
      study.count();
    }
    EXPECT_GT(refused, 300);
    EXPECT_GT(study.runs(), 300);
  }
}

TEST(Summaries, BlameTheRunOrTheSummaryThatIsDamaged) {
  std::mt19937 random(2);
  CodedStudy study = awkward_study(Precision::kFloat64);
  for (int run = 0; run < 6; ++run) {
    if (run == 3) study.count();
    study.add_run(
        [&](uint32_t step, uint32_t cell) { return awkward_value(step, cell) * (1 + run); });
  }
  MapQuestion question = kSome;
  question.planes = kAllPlanes;
  std::array<size_t, 2> refused{};
  for (int trial = 0; trial < 4000; ++trial) {
    History history = study.history(0);
    std::vector<History::WetRun> wet(history.wet.begin(), history.wet.end());
    history.wet = wet;
    const bool of_a_run = trial % 2;
    ByteView& view = (of_a_run ? wet[1].codes : history.summaries)[random() % study.steps];
    Bytes bytes(view.begin(), view.end());
    damage(bytes, random);
    const Padded damaged(bytes);
    view = damaged.view();
    try {
      ByStep<Bytes> out;
      study.summaries->map(history, study.all_steps(), question, std::vector<uint16_t>{40, 99},
                           out[0]);
      study.summaries->count(history, study.all_steps(), out);
    } catch (const CorruptData& error) {
      const auto* batch = dynamic_cast<const CorruptBatch*>(&error);
      ASSERT_TRUE(of_a_run ? batch && batch->index == 1 : !batch) << error.what();
      ++refused[of_a_run];
    }
  }
  EXPECT_GT(std::ranges::min(refused), 100);
}

}  // namespace
}  // namespace quorra::estimator::binned
