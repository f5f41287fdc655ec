// The answer to Summaries::map(), which is filled in a few cells at a time.
#pragma once

#include <utility>

#include "estimator/binned/summaries.h"
#include "estimator/statistic_plan.h"

namespace quorra::estimator::binned {

template <class Real>
class MapSheet {
 public:
  // Makes room at the end of `out`. That and the question must then stay as they are.
  MapSheet(const MapQuestion& question, StepSet steps, size_t cells, Bytes& out)
      : planes_(question.planes),
        plane_bytes_(cells * sizeof(Real)),
        step_bytes_(question.statistics.size() * planes_.size() * plane_bytes_) {
    const size_t start = out.size();
    out.resize(start + steps.count() * step_bytes_);
    all_ = MutableBytes(out).subspan(start);
    for (size_t step = 1; step < kChainSteps; ++step)
      starts_[step] = starts_[step - 1] + steps[step - 1] * step_bytes_;
  }

  bool has(Plane plane) const { return std::ranges::count(planes_, plane) > 0; }

  // Returns put(cell, reading), whose cells are counted from `first_cell`. That and `statistic` are
  // places among those that were asked for.
  auto column(uint32_t step, size_t statistic, size_t first_cell) const {
    std::byte* const first = all_.data() + starts_[step] +
                             statistic * planes_.size() * plane_bytes_ + first_cell * sizeof(Real);
    return
        [first, planes = planes_, pitch = plane_bytes_](size_t cell, const Reading<Real>& reading) {
          std::byte* to = first + cell * sizeof(Real);
          for (const Plane plane : planes)
            std::memcpy(std::exchange(to, to + pitch), &reading[size_t(plane)], sizeof(Real));
        };
  }

  // Gives every cell the figures of the first.
  void repeat_first(uint32_t step) {
    for (size_t at = starts_[step]; at < starts_[step] + step_bytes_; at += plane_bytes_) {
      Real first;
      std::memcpy(&first, &all_[at], sizeof first);
      fill(all_.subspan(at, plane_bytes_), first);
    }
  }

  void clear() { fill(all_, std::numeric_limits<Real>::quiet_NaN()); }

 private:
  static void fill(MutableBytes figures, Real value) {
    for (size_t at = 0; at < figures.size(); at += sizeof value)
      std::memcpy(&figures[at], &value, sizeof value);
  }

  std::span<const Plane> planes_;
  size_t plane_bytes_, step_bytes_;
  MutableBytes all_;
  ByStep<size_t> starts_{};
};

}  // namespace quorra::estimator::binned
