#include "client/transport/retention.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "protocol/wire/parts.h"
#include "protocol/wire/sparse.h"

namespace quorra::client {
namespace {

// Smaller slabs are cheaper to copy together than to send each in a frame (journal/many-steps.md).
constexpr size_t kOwnFrameFrom = 8 << 10;
// A frame of small slabs ends once its payload and its head have about this size.
constexpr size_t kGatheredBytes = 128 << 10;
// A run's slabs lie one after another, and another core wrote them.
constexpr size_t kSlabsAhead = 8;

template <class Iterator>
Buffer gather(Iterator first, Iterator end, size_t first_part, size_t end_part, size_t size) {
  Buffer payload = Buffer::allocate(size);
  size_t filled = 0;
  for (; first != end; ++first) {
    const KeptSlab& kept = *first;
    const size_t start = wire::Values::start_after(filled), from = kept.start_of(first_part);
    std::fill(payload.data() + filled, payload.data() + start, std::byte{});
    if (!kept.file) __builtin_prefetch(kept.values.data() + from + kSlabsAhead * kept.held_bytes);
    kept.copy(first_part, end_part, payload.data() + start);
    filled = start + kept.start_of(end_part) - from;
  }
  return payload;
}

}  // namespace

Retention::Retention(const study::Layout& layout, study::ShardRange block)
    : layout_(layout), block_(block), most_of_part_(layout.fields.size()) {
  const protocol::PartFormats formats(layout);
  for (uint32_t field = 0; field < layout.fields.size(); ++field) {
    if (!formats.codec(field)) continue;
    most_code_bytes_.resize(block.end - block.first);
    for (ShardId shard = block.first; uint64_t & most : most_code_bytes_) {
      most_of_part_[field].push_back(formats.most_code_bytes(field, shard++));
      most += most_of_part_[field].back() * layout.fields[field].steps;
    }
  }
}

// The parts move up against each other, so that neighbours can still be sent as one piece.
void Retention::add(SlabValues slab) {
  thread_local Bytes scratch;
  const uint32_t field = layout_.field_of(slab.slab);
  const size_t width = estimator::value_bytes(layout_.fields[field].precision);
  std::vector<uint64_t>& starts = slab.starts;
  if (starts.empty() && protocol::seems_sparse(slab.values.view(), width)) {
    starts.reserve(block_.end - block_.first + 1);
    starts.push_back(0);
    ByteView rest = slab.values.view();
    for (ShardId shard = block_.first; shard < block_.end; ++shard) {
      const ByteView values =
          rest.first(layout_.place_of(field).cells_in({shard, shard + 1}) * width);
      rest = rest.subspan(values.size());
      const ByteView part = protocol::make_sparse(values, width, scratch);
      std::byte* const place = slab.values.data() + starts.back();
      if (!part.empty() && part.data() != place) std::memmove(place, part.data(), part.size());
      starts.push_back(starts.back() + part.size());
    }
  }
  for (size_t part = 0; const uint64_t most : most_of_part_[field]) {
    const uint64_t size = starts.at(part + 1) - starts[part];
    QUORRA_CHECK(size <= most);
    most_code_bytes_[part++] -= most - size;
  }
  bytes_ += slab.values.size();
  KeptSlab& kept = kept_.emplace_back(without_values(slab.slab));
  if (layout_.fields[field].error) kept.held_bytes = starts.at(kept.parts);
  QUORRA_CHECK(kept.held_bytes == slab.values.size());
  kept.starts = std::move(starts);
  kept.values = std::move(slab.values);
}

KeptSlab Retention::without_values(SlabIndex slab) const {
  const uint32_t field = layout_.field_of(slab);
  const size_t width = estimator::value_bytes(layout_.fields[field].precision);
  return {.slab = slab,
          .parts = block_.end - block_.first,
          .held_bytes = layout_.place_of(field).cells_in(block_) * width,
          .part_bytes = layout_.place_of(field).shard_cells * width};
}

KeptSlab Retention::operator[](uint32_t sequence) const {
  if (sequence >= first_in_memory()) return kept_[sequence - first_in_memory()];
  const auto spilled = spilled_.begin() + (sequence - first_);
  KeptSlab kept = without_values(spilled->slab);
  const auto words = words_.begin() + spilled->first_word;
  const bool is_small = kept.held_bytes < kOwnFrameFrom;
  const auto starts = words + (is_small ? 1 : kept.parts);
  is_small ? void(kept.of_checksums = *words) : kept.checksums.assign(words, starts);
  const bool is_last = spilled + 1 == spilled_.end();
  kept.starts.assign(starts, is_last ? words_.end() : words_.begin() + spilled[1].first_word);
  if (layout_.fields[layout_.field_of(kept.slab)].error) kept.held_bytes = kept.starts.back();
  kept.offset = spilled->offset;
  kept.file = file_;
  return kept;
}

size_t Retention::drop_oldest() {
  const size_t freed = kept_.front().values.size();
  bytes_ -= freed;
  kept_.pop_front();
  ++first_;
  return freed;
}

size_t Retention::replace_oldest(std::vector<KeptSlab> spilled) {
  const uint64_t before = bytes_;
  for (KeptSlab& slab : spilled) {
    QUORRA_CHECK(slab.file && slab.slab == kept_.at(0).slab && words_.size() <= UINT32_MAX);
    bytes_ -= slab.held_bytes;
    kept_.pop_front();
    spilled_.push_back({slab.slab, static_cast<uint32_t>(words_.size()), slab.offset});
    if (without_values(slab.slab).held_bytes < kOwnFrameFrom)
      slab.checksums = {checksum(encode(slab.checksums))};
    words_.insert(words_.end(), slab.checksums.begin(), slab.checksums.end());
    words_.insert(words_.end(), slab.starts.begin(), slab.starts.end());
    file_ = std::move(slab.file);
  }
  return before - bytes_;
}

Retention::Frame Retention::frame(uint32_t sequence, study::ShardRange shards) const {
  wire::Values head{shards, sequence};
  const size_t first_part = shards.first - block_.first, end_part = shards.end - block_.first;
  std::vector<KeptSlab> to_read;  // all of them, if the first is spilled
  size_t filled = 0;
  for (uint32_t next = sequence;
       next != end() && filled + head.sizes.size() * sizeof(uint32_t) < kGatheredBytes; ++next) {
    const size_t size = bytes_of(next, shards);
    if (size >= kOwnFrameFrom && next != sequence) break;
    const KeptSlab& kept = sequence < first_in_memory() ? to_read.emplace_back((*this)[next])
                                                        : kept_[next - first_in_memory()];
    head.slabs.push_back(kept.slab);
    const study::Field& field = layout_.fields[layout_.field_of(kept.slab)];
    for (ShardId shard = shards.first; shard < shards.end; ++shard) {
      const study::ShardRange one{shard, shard + 1};
      head.sizes.push_back(static_cast<uint32_t>(bytes_of(kept, one)));
      head.encodings.push_back(protocol::encoding_of_stored(
          field, layout_.places[field.place].cells_in(one), head.sizes.back()));
    }
    filled = wire::Values::start_after(filled) + size;
    if (size >= kOwnFrameFrom) break;
  }
  if (!to_read.empty()) {
    return {std::move(head), {}, [=, slabs = std::move(to_read)] {
              return gather(slabs.begin(), slabs.end(), first_part, end_part, filled);
            }};
  }
  const auto first = kept_.begin() + (sequence - first_in_memory()),
             end = first + std::ssize(head.slabs);
  return {std::move(head), first + 1 == end
                               ? first->values.slice(first->start_of(first_part), filled)
                               : gather(first, end, first_part, end_part, filled)};
}

}  // namespace quorra::client
