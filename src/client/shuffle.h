#pragma once

#include <atomic>

#include "client/copy_plan.h"
#include "client/footprint.h"

namespace quorra::client {

template <class T>
T* values_in(const Buffer& buffer) {
  return reinterpret_cast<T*>(buffer.data());
}

// One MPI rank's part in rearranging a step's values, from the solver's partition into the senders'
// blocks, which are in global cell order.
//
// Values are converted first, so that doubles bound for a float32 field cross at half the size.
// There is no exchange if every rank holds its own block. If what each other rank sends is in one
// piece, every value goes straight to its place in the block; otherwise by way of a buffer.
//
// If the run has only a footprint, a block holds just the cells of present(), end to end. A rank's
// values then end with one more than it has ids, which is that of all the other cells.
class Shuffle {
 public:
  struct BadValue {
    std::optional<uint64_t> cell;  // none if it is that of the cells outside the footprint
    double value;
  };

  // Collective. Throws SharedFailure unless each cell has exactly one owner, or at most one if
  // the place takes footprints.
  // `group`, `layout` and `blocks` must outlive this object.
  Shuffle(SolverGroup& group, const study::Layout& layout, uint32_t place, const Blocks& blocks,
          std::span<const int64_t> cell_ids);

  // Begins a slab: takes this rank's values, and may fill some of its `block`.
  template <class From, class To>
  std::optional<BadValue> pack(const From* values, To* block, Stores to_block = Stores::kStreamed) {
    const DefaultArithmetic arithmetic;
    To* const own = in_place_ ? block : values_in<To>(in_) + in_extents_[group_.rank()].offset;
    const Stores stores = in_place_ ? to_block : Stores::kCached;
    if (convert_in_order<To>(values)) {
      own_.copy(values_in<To>(converted_), own, stores);
      outgoing_.copy(values_in<To>(converted_), values_in<To>(out_));
    } else if (!own_.apply(values, own, stores) || !outgoing_.apply(values, values_in<To>(out_))) {
      return find_bad<To>(values);
    }
    if (has_outside()) {
      To outside = 0;
      if (!convert(values + value_count_, &outside, 1)) return find_bad<To>(values);
      outside_ = outside;
    }
    rounded_ = arithmetic.has_rounded();
    return std::nullopt;
  }

  // Whether the block is made of this rank's values alone, and has every cell.
  bool is_local() const { return !exchanges_ && !has_outside(); }

  // In place of pack() and complete(), if is_local(). It codes the block a strip at a time, so that
  // each value leaves memory only once. `coded` is of no use if a value is bad.
  template <class To, class From>
  std::optional<BadValue> code(const From* values, SlabCoder& coder, SlabValues& coded) {
    const DefaultArithmetic arithmetic;
    const bool is_converted = convert_in_order<To>(values);
    std::atomic<bool> all_fit = true, rounded = arithmetic.has_rounded();
    const auto supply = [&](CopyPlan::Part part, To* room) -> ByteView {
      if (is_converted)
        return own_.copy(values_in<To>(converted_), room, Stores::kCached, part), ByteView();
      const DefaultArithmetic apart_from_coding;  // which rounds too
      if (!own_.apply(values, room, Stores::kCached, part)) {
        all_fit = false;
        std::fill_n(room, part.count, 0);
      }
      if (!rounded && apart_from_coding.has_rounded()) rounded = true;
      const auto ahead = static_cast<uint32_t>(part.count + kReadAheadBytes / sizeof(From));
      const std::optional<uint32_t> soon = own_.source_of({part.to + ahead, part.count});
      return soon ? std::as_bytes(std::span(values + *soon, part.count)) : ByteView();
    };
    coded = coder.code(coded.slab, [&](const SlabCoder::Shard& shard) {
      uint32_t next = shard.first_cell;
      shard.code_all(estimator::binned::Supplier([&](uint32_t count, std::byte* room) {
        const CopyPlan::Part part{std::exchange(next, next + count), count};
        return estimator::binned::Supply{room, supply(part, reinterpret_cast<To*>(room))};
      }));
    });
    rounded_ = rounded;
    return all_fit ? std::nullopt : find_bad<To>(values);
  }

  // For values that go no further, with or without that of the cells outside. Returns one that is
  // not finite, if any is.
  template <class From>
  std::optional<BadValue> check(std::span<const From> values) const {
    const DefaultArithmetic arithmetic;
    if (all_finite(values.data(), values.size())) return std::nullopt;
    return find_bad<double>(values.data(), values.size() > value_count_);
  }

  // Ghost cells are left out, since a solver need not set them.
  template <class From>
  uint64_t digest_of_own(std::span<From> values) const {
    std::vector<std::remove_const_t<From>> own(values.size());
    for (const auto& [index, sender, piece] : stretches_)
      std::copy_n(&values[index], piece.count, &own[index]);
    return checksum(std::as_bytes(std::span(own)));
  }

  // How many values this rank has, and how many its block has.
  size_t value_count() const { return value_count_; }
  size_t block_cells() const { return present_.count(); }

  const Footprint& footprint() const { return footprint_; }
  bool has_outside() const { return footprint_.cells_outside > 0; }
  const PresentCells& present() const { return present_; }
  // What the last pack() made of the value for the cells outside.
  double outside() const { return outside_; }
  // The solver has shown that no cell is missing by mistake.
  void trust_footprint() { footprint_.doubt.clear(); }

  // Whether the last pack() changed a value, which may have been a ghost cell's.
  bool rounded() const { return rounded_; }

  // Collective. Fills the rest of `block`.
  template <class T>
  void complete(T* block, Stores to_block = Stores::kStreamed) {
    if (!exchanges_) return;
    exchange(sizeof(T), in_place_ ? block : values_in<T>(in_));
    incoming_.copy(values_in<T>(in_), block, to_block);
  }

 private:
  using Extents = std::vector<quorra_extent>;

  // Scattered values are best read in order, and then gathered from a copy that is in the cache.
  // That reads ghost cells too, so it is given up once any value does not fit.
  template <class To, class From>
  bool convert_in_order(const From* values) {
    if (converted_.empty()) return false;
    if (convert(values, values_in<To>(converted_), value_count_)) return true;
    converted_ = {};
    return false;
  }

  template <class To, class From>
  std::optional<BadValue> find_bad(const From* values, bool may_have_outside = true) const {
    for (const auto& [index, sender, piece] : stretches_) {
      for (uint32_t i = 0; i < piece.count; ++i) {
        if (fits<To>(values[index + i])) continue;
        return BadValue{place_.first_cell(blocks_.of(sender).first) + piece.offset + i,
                        values[index + i]};
      }
    }
    if (may_have_outside && has_outside() && !fits<To>(values[value_count_]))
      return BadValue{{}, values[value_count_]};
    return std::nullopt;
  }

  std::vector<Piece> plan_outgoing(Extents& piece_extents);
  std::vector<Piece> exchange_pieces(const std::vector<Piece>& pieces, Extents& piece_extents);
  void plan_incoming(std::span<const std::span<const Piece>> pieces_by_rank);
  void exchange(size_t value_bytes, void* in);

  SolverGroup& group_;
  const study::Layout& layout_;
  const study::Place& place_;
  const Blocks& blocks_;
  const size_t value_count_;
  std::vector<Stretch> stretches_;
  PresentCells present_;
  Footprint footprint_;
  double outside_ = 0;
  CopyPlan own_;                      // from the solver's values to the block, or to in_
  CopyPlan outgoing_;                 // from the solver's values to out_
  CopyPlan incoming_;                 // from in_ to the block
  Extents out_extents_, in_extents_;  // in values, not bytes
  Buffer out_, in_;
  Buffer converted_;  // this rank's values, if most are scattered
  bool rounded_ = false;
  bool exchanges_ = false;
  bool in_place_ = true;  // in_extents_ are in the block, and in_ is not needed
};

}  // namespace quorra::client
