// One shard of a binned field, for one chain, handled as the library and a rank would.
#pragma once

#include <cstring>
#include <deque>
#include <numeric>

#include "estimator/binned/parts.h"
#include "estimator/binned/summaries.h"

namespace quorra::estimator::binned {

// Bytes that are followed by the slack that summaries.h needs, and by no more.
class Padded {
 public:
  explicit Padded(ByteView bytes = {}) : bytes_(bytes.size() + kReadSlack, std::byte{0xa5}) {
    std::ranges::copy(bytes, bytes_.begin());
  }
  ByteView view() const { return ByteView(bytes_).first(bytes_.size() - kReadSlack); }

 private:
  Bytes bytes_;
};

inline const std::vector<Plane> kAllPlanes = {Plane::kEstimate, Plane::kLower, Plane::kUpper,
                                              Plane::kRankErrorBound};

class CodedStudy {
 public:
  CodedStudy(const Spec& field, uint32_t cell_count, uint32_t step_count)
      : spec(field),
        cells(cell_count),
        steps(step_count),
        codec(make_part_codec(spec)),
        summaries(make_summaries(spec)),
        strips_(strips_in(cells)) {}

  // value(step, cell) is in the field's precision.
  void add_run(auto value) {
    const auto encoder = codec->encoder(steps > 1);
    std::vector<Bytes> parts(steps);
    for (uint32_t step = 0; step < steps; ++step) {
      std::vector<double> wide(cells);
      for (uint32_t cell = 0; cell < cells; ++cell) wide[cell] = value(step, cell);
      std::vector<float> narrow;
      if (spec.precision == Precision::kFloat32) narrow.assign(wide.begin(), wide.end());
      const void* values = narrow.empty() ? static_cast<void*>(wide.data()) : narrow.data();
      const CellSpan all{0, cells};
      encoder->encode(slab(step), {&all, 1}, static_cast<const std::byte*>(values), parts[step]);
    }
    add_parts(parts);
  }

  void add_parts(std::span<const Bytes> parts) {
    for (uint32_t step = 0; step < steps; ++step) codec->check(slab(step), parts[step]);
    const uint32_t place = later_ids_.size();
    for (uint32_t step = 0; step < steps; ++step) {
      QUORRA_CHECK(parts[step].size() <= codec->most_bytes(slab(step)));
      part_bytes += parts[step].size();
      digest = checksum(parts[step], digest);
      for_each_strip(parts[step], [&](uint64_t strip, ByteView codes) {
        std::vector<History::WetRun>& wet = strips_[strip].wet;
        if (wet.empty() || wet.back().place != place) wet.push_back({place});
        wet.back().codes[step] = log_.emplace_back(codes).view();
      });
    }
    later_ids_.push_back(runs());
  }

  // As a checkpoint does.
  void count() {
    summary_bytes = 0;
    for (uint32_t strip = 0; strip < strips_.size(); ++strip) {
      ByStep<Bytes> counted;
      summaries->count(history(strip), all_steps(), counted);
      strips_[strip].wet.clear();
      for (uint32_t step = 0; step < steps; ++step) {
        strips_[strip].summaries[step] = Padded(counted[step]);
        summary_bytes += counted[step].size();
        digest = checksum(counted[step], digest);
      }
    }
    counted_ = runs();
    later_ids_.clear();
    log_.clear();
  }

  // [statistic][plane][cell], with all the planes.
  std::vector<double> map(uint32_t step, MapQuestion question) const {
    question.planes = kAllPlanes;
    summaries->check(question, runs());
    const size_t planes = question.statistics.size() * kAllPlanes.size();
    std::vector<double> figures(planes * cells);
    for (uint32_t strip = 0; strip < strips_.size(); ++strip) {
      const History own = history(strip);
      std::vector<uint16_t> all(own.strip.cells);
      std::iota(all.begin(), all.end(), 0);
      Bytes out;
      summaries->map(own, StepSet().set(step), question, all, out);
      QUORRA_CHECK(out.size() == planes * all.size() * value_bytes(spec.precision));
      for (size_t i = 0; i < planes * all.size(); ++i)
        figures[i / all.size() * cells + strip * kStripCells + i % all.size()] = figure(out, i);
    }
    return figures;
  }

  template <class Answer>
  Answer ask(uint32_t step, const auto& question) const {
    summaries->check(question, runs());
    Answer answer;
    for (uint32_t strip = 0; strip < strips_.size(); ++strip) {
      const History own = history(strip);
      if (summaries->concerns(question, own.strip, step))
        summaries->add(own, step, question, answer);
    }
    return answer;
  }

  History history(uint32_t strip) const {
    History own{.strip = {kFirstCell + strip * kStripCells,
                          std::min(cells - strip * kStripCells, kStripCells), kFirstStep},
                .counted = counted_,
                .later = static_cast<uint32_t>(later_ids_.size()),
                .later_ids = later_ids_,
                .wet = strips_[strip].wet};
    for (uint32_t step = 0; step < steps; ++step)
      own.summaries[step] = strips_[strip].summaries[step].view();
    return own;
  }

  double figure(ByteView map, size_t index) const {
    const auto get = [&](auto value) -> double {
      std::memcpy(&value, &map[index * sizeof value], sizeof value);
      return value;
    };
    return spec.precision == Precision::kFloat32 ? get(0.F) : get(0.);
  }
  Slab slab(uint32_t step) const { return {kFirstCell, cells, kFirstStep + step}; }
  StepSet all_steps() const { return (1u << steps) - 1; }
  uint32_t runs() const { return counted_ + later_ids_.size(); }

  static constexpr uint64_t kFirstCell = 4800;
  static constexpr uint32_t kFirstStep = 2 * kChainSteps;

  const Spec spec;
  const uint32_t cells, steps;
  std::unique_ptr<const PartCodec> codec;
  std::unique_ptr<const Summaries> summaries;
  size_t part_bytes = 0, summary_bytes = 0;
  uint64_t digest = 0;  // of every part and summary so far

 private:
  struct Held {
    ByStep<Padded> summaries;
    std::vector<History::WetRun> wet;
  };
  std::vector<Held> strips_;
  std::deque<Padded> log_;
  uint32_t counted_ = 0;
  std::vector<uint32_t> later_ids_;
};

}  // namespace quorra::estimator::binned
