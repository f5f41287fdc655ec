// From the states of stated/, as docs/internals/formats.md gives them. A marker means the same in
// both, so only its guessed rank is lost.
#include "estimator/packed/packed.h"
#include "estimator/packed/wire.h"
#include "estimator/stated/markers.h"
#include "estimator/stated/promise.h"

namespace quorra::estimator::packed {
namespace {

// Gives each cell's series in turn.
template <class Real, class Word, class Size>
class StatedSeries {
 public:
  StatedSeries(const Slab& slab, const Settled& settled)
      : runs_(settled.runs),
        warming_up_(settled.keys.empty()),
        sizes_{settled.keys.view()},
        keys_(sizes_),
        words_{settled.counts.view()},
        escapes_{settled.escapes.view()} {
    if (warming_up_) return;
    keys_.skip((slab.cells * sizeof(Size) + sizeof(Key) - 1) / sizeof(Key) * sizeof(Key));
  }

  PlainSeries operator()(size_t cell) {
    stated::Markers<Real> markers;
    for (size_t left = warming_up_ ? 0 : sizes_.take<Size>(); left > 0; --left) {
      const auto word = words_.take<Word>();
      markers.push(keys_.take<Key>(), Wide::kUpTo * stated::Counts<Word>::up_to(word) +
                                          Wide::kBelow * stated::Counts<Word>::below(word));
    }
    std::vector<Key> escapes;
    if (!escapes_.rest.empty() && size_t(load<Key>(escapes_.rest.data())) == cell) {
      escapes_.take<Key>();
      for (auto left = escapes_.take<Key>(); left > 0; --left)
        escapes.push_back(escapes_.take<Key>());
    }
    if (warming_up_) escapes.resize(runs_);  // its zeros are left out
    std::ranges::sort(escapes);
    markers = markers.admitting(escapes);
    PlainSeries series;
    for (size_t i = 0; i < markers.size(); ++i)
      series.push_back(
          {markers.key[i], Wide::up_to(markers.word[i]), Wide::below(markers.word[i])});
    return series;
  }

 private:
  using Key = KeyOf<Real>;
  using Wide = stated::Counts<uint64_t>;

  uint32_t runs_;
  bool warming_up_;
  Cursor sizes_, keys_, words_, escapes_;
};

template <class Real>
Settled converted(const EstimatorSpec& spec, const Slab& slab, const Settled& old) {
  const auto sketch = packed::make_sketch<Real>(spec);
  return stated::has_wide_counts(spec.stated)
             ? sketch->adopt(slab, old.runs, StatedSeries<Real, uint64_t, uint32_t>(slab, old))
             : sketch->adopt(slab, old.runs, StatedSeries<Real, uint32_t, uint16_t>(slab, old));
}

}  // namespace

SlabState convert(const EstimatorSpec& spec, Precision precision, const Slab& slab,
                  const SlabState& stated) {
  QUORRA_CHECK(spec.kind == EstimatorKind::kStated && stated.backlog_runs() == 0);
  if (stated.runs() == 0) return stated;
  const Settled& old = stated.settled();
  Settled settled = precision == Precision::kFloat64 ? converted<double>(spec, slab, old)
                                                     : converted<float>(spec, slab, old);
  settled.kept = old.kept;
  const SlabState state(std::move(settled));
  return spec.moments ? state.with_supplement(stated.supplement()) : state;
}

}  // namespace quorra::estimator::packed
