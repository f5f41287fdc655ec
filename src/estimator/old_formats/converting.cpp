#include "estimator/old_formats/converting.h"

#include "estimator/old_formats/slotted.h"

namespace quorra::estimator::stated {
namespace {

// Comes before a packed state, and before a batch of packed codes. In slots, both begin with a size
// that cannot have these bits.
constexpr uint32_t kPackedMark = UINT32_MAX;

bool is_packed(ByteView bytes) {
  return bytes.size() >= sizeof kPackedMark && Decoder(bytes).next<uint32_t>() == kPackedMark;
}

class Converting final : public Estimator {
 public:
  Converting(EstimatorSpec spec, Precision precision, std::unique_ptr<const Estimator> slotted,
             std::unique_ptr<const Estimator> packed)
      : spec_(std::move(spec)),
        to_packed_(precision == Precision::kFloat64 ? to_packed<double> : to_packed<float>),
        slotted_(std::move(slotted)),
        packed_(std::move(packed)) {}

  uint32_t max_runs() const override { return packed_->max_runs(); }
  uint32_t next_round(uint32_t step, uint32_t runs) const override {
    return packed_->next_round(step, runs);
  }
  size_t state_bytes(const Slab& slab, uint32_t runs) const override {
    return packed_->state_bytes(slab, runs);
  }

  SlabState fold(const Slab& slab, SlabState state, const RunSource& runs, Foresight& foresight,
                 Bytes& codes) const override {
    if (spec_.stays_slotted || runs.is_slotted()) {
      QUORRA_CHECK(state.runs() == 0 || is_slotted(state));
      Foresight none;
      return as_slotted(slab, slotted_->fold(slab, std::move(state), runs, none, codes));
    }
    Encoder(codes).put(kPackedMark);
    return packed_->fold(slab, as_packed(slab, std::move(state)), runs, foresight, codes);
  }

  bool should_settle(const Slab& slab, const SlabState& state) const override {
    return of(state).should_settle(slab, state);
  }
  SlabState settle(const Slab& slab, const SlabState& state) const override {
    return of(state).settle(slab, state);
  }

  SlabState replay(const Slab& slab, SlabState state,
                   std::span<const CodedBatch> batches) const override {
    size_t slotted = 0;
    if (state.runs() == 0 || is_slotted(state)) {
      while (slotted < batches.size() && !is_packed(batches[slotted].codes.view())) ++slotted;
    }
    if (slotted > 0)
      state = as_slotted(slab, slotted_->replay(slab, state, batches.first(slotted)));
    if (slotted == batches.size()) return settle(slab, state);
    std::vector<CodedBatch> packed;
    for (const auto& [runs, codes] : batches.subspan(slotted)) {
      if (!is_packed(codes.view()))
        throw CorruptBatch(slotted + packed.size(), "codes for slots follow packed ones");
      packed.push_back({runs, codes.slice(sizeof kPackedMark, codes.size() - sizeof kPackedMark)});
    }
    try {
      return packed_->replay(slab, as_packed(slab, std::move(state)), packed);
    } catch (CorruptBatch& error) {
      error.index += slotted;
      throw;
    }
  }

  void save(const Slab& slab, const SlabState& state, Bytes& out) const override {
    if (state.runs() > 0 && !is_slotted(state)) Encoder(out).put(kPackedMark);
    of(state).save(slab, state, out);
  }
  SlabState load(const Slab& slab, uint32_t runs, ByteView saved) const override {
    return is_packed(saved) ? packed_->load(slab, runs, saved.subspan(sizeof kPackedMark))
                            : as_slotted(slab, slotted_->load(slab, runs, saved));
  }

  std::vector<size_t> answer(const Slab& slab, const SlabState& state,
                             std::span<const Question> questions, Bytes& out) const override {
    return of(state).answer(slab, state, questions, out);
  }

 private:
  // A state in slots never has a backlog, which spares most folds a look at cold memory.
  static bool is_slotted(const SlabState& state) {
    return state.backlog_runs() == 0 && state.settled().slotted;
  }
  const Estimator& of(const SlabState& state) const {
    return is_slotted(state) ? *slotted_ : *packed_;
  }

  SlabState as_slotted(const Slab& slab, const SlabState& state) const {
    Settled settled = slotted_->settle(slab, state).settled();
    settled.slotted = settled.runs > 0;
    return SlabState(std::move(settled));
  }
  SlabState as_packed(const Slab& slab, SlabState state) const {
    if (is_slotted(state)) return SlabState(to_packed_(spec_, slab, state.settled()));
    return state;
  }

  EstimatorSpec spec_;
  Settled (*to_packed_)(const EstimatorSpec&, const Slab&, const Settled&);
  std::unique_ptr<const Estimator> slotted_, packed_;
};

}  // namespace

std::unique_ptr<const Estimator> converting(const EstimatorSpec& spec, Precision precision,
                                            std::unique_ptr<const Estimator> slotted,
                                            std::unique_ptr<const Estimator> packed) {
  return std::make_unique<Converting>(spec, precision, std::move(slotted), std::move(packed));
}

}  // namespace quorra::estimator::stated
