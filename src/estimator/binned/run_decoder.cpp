#include "estimator/binned/run_decoder.h"

#include "estimator/binned/counter.h"

namespace quorra::estimator::binned {

template <class Real>
RunDecoder<Real>::RunDecoder(const Spec& spec)
    : gauges_(spec.options.gauges),
      scale_(spec),
      kept_(kept_cells_of(spec)),
      format_{kept_, spec.precision},
      bins_([this](Code code) -> RoundedValue<Real> {
        const Bin<Real> bin = scale_.bin(code);
        return {0, bin.first, to_key(bin.centre()), bin.last};
      }) {}

template <class Real>
void RunDecoder<Real>::for_each_series(const History& history, uint32_t step,
                                       std::span<const uint16_t> cells,
                                       const std::function<void(size_t, Values)>& visit) {
  const auto counter = make_counter(history, StepSet().set(step), format_);
  BlockSet blocks;
  for (const uint16_t cell : cells) blocks.set(cell / kBlockCells);
  const auto add = [this](uint32_t run, Code code) {
    values_.emplace_back(bins_[code]).place = run;
  };
  size_t index = 0;
  counter->for_each(blocks, [&](uint32_t block, uint32_t) {
    const NewCodes& codes = counter->new_codes();
    for (; index < cells.size() && cells[index] / kBlockCells == block; ++index) {
      const uint32_t lane = cells[index] % kBlockCells;
      values_.clear();
      for (const uint32_t run : codes.wet) {
        if (codes.rows[run][lane] != kDry) add(run, codes.rows[run][lane]);
      }
      for (const NewCodes::Escaped& escaped : codes.escaped) {
        if (escaped.lane == lane) add(escaped.run, escaped.code);
      }
      if (std::ranges::binary_search(gauges_, history.strip.first_cell + cells[index]))
        restore_gauge(history, step, cells[index]);
      for (RoundedValue<Real>& value : values_) value.place = history.wet[value.place].place;
      visit(index, values_);
    }
  });
}

template <class Real>
void RunDecoder<Real>::restore_gauge(const History& history, uint32_t step, uint32_t cell) {
  const std::vector<uint32_t> kept = format_.kept_in(history.strip, step);
  const size_t offset = (std::ranges::lower_bound(kept, cell) - kept.begin()) * sizeof(Real);
  for (RoundedValue<Real>& value : values_) {
    const StripCodes codes = format_.codes(history, value.place, step, kept.size());
    value.least = value.centre = value.most = to_key(load<Real>(&codes.kept[offset]));
  }
}

template class RunDecoder<float>;
template class RunDecoder<double>;

}  // namespace quorra::estimator::binned
