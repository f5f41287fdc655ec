// Highway compiles this file once for each instruction set, and picks the best at run time.
#include "estimator/binned/encoder.h"

#include <utility>

#include "estimator/binned/targets.h"
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "estimator/binned/encoder.cpp"
#include <hwy/foreach_target.h>

#include "estimator/binned/blocks-inl.h"
#include "estimator/binned/codes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::binned::HWY_NAMESPACE {
namespace {

// Fetches memory into the cache a little at a time, so that the wait for it is spent computing.
class Fetcher {
 public:
  explicit Fetcher(ByteView bytes = {}) : next_(bytes.data()), end_(next_ + bytes.size()) {}

  HWY_INLINE void fetch_two_lines() {
    if (next_ >= end_) return;
    constexpr int kForReading = 0, kSecondLevel = 2;
    __builtin_prefetch(next_, kForReading, kSecondLevel);
    __builtin_prefetch(next_ + kCacheLine, kForReading, kSecondLevel);
    next_ += 2 * kCacheLine;
  }

 private:
  const std::byte *next_, *end_;
};

// The present cells' values, strip by strip.
template <class Real>
class PresentStrips {
 public:
  PresentStrips(std::span<const CellSpan> present, const Supplier& supplier, Real dry)
      : rest_(present), supplier_(supplier), dry_(dry) {}

  // Goes to the next strip that has a present cell, if there is one.
  bool next() {
    if (!has_span()) return false;
    strip = span_.first / kStripCells;
    if (span_.first % kStripCells == 0 && span_.count >= kStripCells) {
      values = take(kStripCells, gathered_.data());
      return true;
    }
    gathered_.fill(dry_);
    while (has_span() && span_.first / kStripCells == strip) {
      const uint32_t at = span_.first % kStripCells;
      const uint32_t count = std::min(span_.count, kStripCells - at);
      Real* const place = &gathered_[at];
      if (const Real* const some = take(count, place); some != place)
        std::copy_n(some, count, place);
    }
    values = gathered_.data();
    return true;
  }

  uint32_t strip = 0;
  const Real* values = nullptr;  // as many as a whole strip has
  ByteView soon;                 // see Supply

 private:
  bool has_span() {
    for (; span_.count == 0 && !rest_.empty(); rest_ = rest_.subspan(1)) span_ = rest_.front();
    return span_.count > 0;
  }
  const Real* take(uint32_t count, Real* room) {
    span_.first += count, span_.count -= count;
    const Supply supply = supplier_(count, reinterpret_cast<std::byte*>(room));
    soon = supply.soon;
    return reinterpret_cast<const Real*>(supply.values);
  }

  std::span<const CellSpan> rest_;
  CellSpan span_;
  const Supplier& supplier_;
  Real dry_;
  alignas(kCacheLine) std::array<Real, kStripCells> gathered_;
};

template <class Real>
class Encoder final : public PartEncoder {
 public:
  Encoder(const Scale<Real>& scale, const KeptCells& kept, bool has_later_steps)
      : coder_(scale),
        dry_(to_value<Real>(scale.dry())),
        kept_(kept),
        has_later_steps_(has_later_steps) {}

  void encode(const Slab& slab, std::span<const CellSpan> present, const std::byte* values,
              Bytes& out) override {
    const auto next = [&values](uint32_t count, std::byte* /*room*/) {
      const size_t bytes = count * sizeof(Real);
      return Supply{std::exchange(values, values + bytes), {values, bytes}};
    };
    encode(slab, present, next, out);
  }

  void encode(const Slab& slab, std::span<const CellSpan> present, const Supplier& supplier,
              Bytes& out) override {
    QUORRA_CHECK(present.empty() ||
                 uint64_t{present.back().first} + present.back().count <= slab.cells);
    const bool follows = slab.step % kChainSteps != 0 && slab.step == last_step_ + 1;
    last_step_ = slab.step;
    ++calls_;
    if (present.empty()) return;
    const std::vector<uint32_t> kept = kept_.in(slab);

    Row row;
    uint32_t next_strip = 0;
    for (PresentStrips<Real> strips(present, supplier, dry_); strips.next();) {
      const uint32_t first = strips.strip * kStripCells;
      const uint32_t blocks = blocks_in(std::min(slab.cells - first, kStripCells));
      if (strips.strip >= remembered_.size()) remembered_.resize(strips_in(slab.cells));
      auto& [call, old] = remembered_[strips.strip];
      Fetchers fetchers{Fetcher(strips.soon),
                        Fetcher(std::as_bytes(std::span(old.get(), old ? 1 : 0)))};
      if (!find_codes(strips.values, blocks, row.data(), fetchers)) {
        old.reset();
        continue;
      }

      const std::span own_kept(std::ranges::lower_bound(kept, first),
                               std::ranges::lower_bound(kept, first + kStripCells));
      const Row* const before = follows && call + 1 == calls_ ? old.get() : nullptr;
      put_number(strips.strip - std::exchange(next_strip, strips.strip + 1), out);
      put_strip(strips.values, own_kept, blocks, row, before, fetchers[0], out);
      if (!has_later_steps_) continue;
      if (!old) old = std::make_unique_for_overwrite<Row>();
      std::copy_n(row.data(), size_t{blocks} * kBlockCells, old->data());
      call = calls_;
    }
  }

 private:
  static constexpr Precision kPrecision =
      sizeof(Real) == 4 ? Precision::kFloat32 : Precision::kFloat64;
  static constexpr auto kKeys = Coder<Real>::kKeys;
  static constexpr size_t kKeyLanes = hn::MaxLanes(kKeys);
  using Keys = typename Coder<Real>::Keys;
  struct alignas(kCacheLine) Row : std::array<int32_t, kStripCells> {};
  struct Remembered {
    uint32_t call = 0;         // of encode(), that last wrote it
    std::unique_ptr<Row> row;  // unless the strip was dry
  };
  using Fetchers = std::array<Fetcher, 2>;

  // Also lists the escapes. Returns whether any cell is wet.
  bool find_codes(const Real* values, uint32_t blocks, int32_t* codes, Fetchers& fetchers) {
    const Coder<Real> coder = coder_;  // so that no store can seem to change it
    escapes_.clear();
    bool is_wet = false;
    for (size_t first = 0; first < size_t{blocks} * kBlockCells; first += kBlockCells) {
      for (Fetcher& fetcher : fetchers) fetcher.fetch_two_lines();
      Keys wetness = hn::Zero(kKeys);
      for (size_t cell = first; cell < first + kBlockCells; cell += kKeyLanes)
        wetness = hn::Or(wetness, coder.wetness(coder.bits_at(values + cell)));
      if (hn::AllTrue(kKeys, wetness == hn::Zero(kKeys))) {
        store_codes(dry_codes(), codes + first);
        continue;
      }
      is_wet = true;
      for (size_t cell = first; cell < first + kBlockCells; cell += kKeyLanes)
        store(coder.codes(coder.bits_at(values + cell)), cell, codes);
    }
    return is_wet;
  }

  HWY_INLINE void store(Keys found, size_t cell, int32_t* codes) {
    if constexpr (sizeof(Real) == 4) {
      hn::StoreU(found, kKeys, codes + cell);
    } else {
      const auto escapes =
          hn::Or(found<hn::Set(kKeys, INT32_MIN), found> hn::Set(kKeys, INT32_MAX));
      if (!hn::AllFalse(kKeys, escapes)) [[unlikely]] {
        Code whole[kKeyLanes];
        hn::StoreU(hn::IfThenElseZero(escapes, found), kKeys, whole);
        for (size_t lane = 0; lane < kKeyLanes; ++lane) {
          if (whole[lane]) escapes_.push_back({static_cast<uint16_t>(cell + lane), whole[lane]});
        }
        found = hn::IfThenZeroElse(escapes, found);
      }
      const hn::RebindToUnsigned<decltype(kKeys)> wide;
      const hn::Rebind<uint32_t, decltype(kKeys)> halves;
      hn::StoreU(hn::TruncateTo(halves, hn::BitCast(wide, found)), halves,
                 reinterpret_cast<uint32_t*>(codes + cell));
    }
  }

  void put_strip(const Real* values, std::span<const uint32_t> kept, uint32_t blocks,
                 const Row& row, const Row* before, Fetcher fetcher, Bytes& out) const {
    uint8_t bytes[most_strip_bytes(kStripCells, kStripCells, kPrecision) + kLargestBlock];
    uint8_t* at = bytes + 1;
    const auto put = [&at](auto value) {
      std::memcpy(at, &value, sizeof value);
      at += sizeof value;
    };
    for (const uint32_t cell : kept) put(to_value<Real>(to_key(values[cell % kStripCells])));
    if (!escapes_.empty()) put(static_cast<uint16_t>(escapes_.size()));
    for (const auto& [cell, code] : escapes_) put(cell), put(code);

    uint8_t* block = at;
    uint32_t heads = 0;
    for (size_t cell = 0; cell < size_t{blocks} * kBlockCells; cell += kBlockCells) {
      fetcher.fetch_two_lines();
      uint8_t* const end =
          put_block(load_codes(&row[cell]), before ? &(*before)[cell] : nullptr, block);
      heads |= *std::exchange(block, end);
    }
    bytes[0] =
        kInBlocks | (heads & kChanges ? kHasChanges : 0) | (escapes_.empty() ? 0 : kHasEscapes);
    put_sized(std::as_bytes(std::span(bytes, block)), out);
  }

  const Coder<Real> coder_;
  const Real dry_;
  const KeptCells& kept_;
  const bool has_later_steps_;
  uint32_t last_step_ = 0, calls_ = 0;
  std::vector<Remembered> remembered_;  // by strip
  std::vector<Escape> escapes_;         // of one strip
};

[[maybe_unused]] std::unique_ptr<PartEncoder> make_narrow(const Scale<float>& scale,
                                                          const KeptCells& kept, bool later) {
  return std::make_unique<Encoder<float>>(scale, kept, later);
}

[[maybe_unused]] std::unique_ptr<PartEncoder> make_wide(const Scale<double>& scale,
                                                        const KeptCells& kept, bool later) {
  return std::make_unique<Encoder<double>>(scale, kept, later);
}

}  // namespace
}  // namespace quorra::estimator::binned::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace quorra::estimator::binned {

HWY_EXPORT(make_narrow);
HWY_EXPORT(make_wide);

std::unique_ptr<PartEncoder> make_encoder(const Scale<float>& scale, const KeptCells& kept,
                                          bool has_later_steps) {
  return HWY_DYNAMIC_DISPATCH(make_narrow)(scale, kept, has_later_steps);
}

std::unique_ptr<PartEncoder> make_encoder(const Scale<double>& scale, const KeptCells& kept,
                                          bool has_later_steps) {
  return HWY_DYNAMIC_DISPATCH(make_wide)(scale, kept, has_later_steps);
}

}  // namespace quorra::estimator::binned
#endif
