// A run's record, before its place in the manifest is known.
//
// A value escapes if earlier runs of its block have used up the room of its gap. Nearly every gap
// could take all the runs of a pass, and then neither their order nor which of them count can
// matter. A value in any other gap is a *claimant*. When its run's turn comes, confirm() gives it
// room or lets it escape, without a look at any tile.
//
// A draft has its record up to the escapes of the series that are awake. Then, for each group that
// has tiles, come a ClaimsHeader and the claimants by ascending cell. It ends with a DraftTrailer.
#if defined(QUORRA_PACKED_DRAFT) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_PACKED_DRAFT
#undef QUORRA_PACKED_DRAFT
#else
#define QUORRA_PACKED_DRAFT
#endif

#include "estimator/packed/lanes-inl.h"
#include "estimator/packed/wire.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::packed::HWY_NAMESPACE {

// What is remembered of a block's last pass. The claims of an earlier one are void.
struct Pass {
  uint32_t runs = 0;       // in the state, with those that have been confirmed
  uint32_t confirmed = 0;  // a bit for each of the pass's runs
  Buffer room;             // every tile's RoomLines, if another pass is expected
};

struct ClaimsHeader {
  uint16_t claimants;
  uint8_t tiles, code_bytes;
};
template <class Key>
struct [[gnu::packed]] Claimant {
  Key key;
  uint32_t rivals;  // a bit for each run of the pass whose value is in the same gap
  uint8_t room;     // that is left for them
  uint8_t slot;
};
struct DraftTrailer {
  uint32_t record_bytes, run;
};

// The part of a draft that depends on no other run.
inline ByteView record_in(ByteView draft) {
  return draft.first(load<DraftTrailer>(draft.last(sizeof(DraftTrailer)).data()).record_bytes);
}

// Turns the draft of the run that is next in the manifest into its record, and returns that size.
// An escape is shorter than a claimant, so the writing never overtakes the reading.
template <class Key>
size_t confirm(MutableBytes draft, Pass& pass) {
  const auto [record_bytes, run] = load<DraftTrailer>(draft.last(sizeof(DraftTrailer)).data());
  std::byte *codes = draft.data(), *end = codes + record_bytes;
  for (Cursor in{draft.subspan(record_bytes)}; in.rest.size() > sizeof(DraftTrailer);) {
    const auto header = in.take<ClaimsHeader>();
    const std::byte* const claimants = in.skip(header.claimants * sizeof(Claimant<Key>));
    const size_t code_bytes = size_t{header.tiles} * kTileCells * header.code_bytes;
    for (size_t i = 0; i < code_bytes; i += kCacheLine) __builtin_prefetch(codes + i + 1024);
    with_code_type(header.code_bytes, [&, header, codes, to = end,
                                       confirmed = pass.confirmed]<class Code>(Code) {
      uint16_t count = 0;
      for (size_t i = 0; i < header.claimants; ++i) {  // no branch could be foreseen
        const auto claimant = load<Claimant<Key>>(claimants, i);
        const bool is_full = std::popcount(claimant.rivals & confirmed) >= claimant.room;
        store(claimant.key, to + sizeof count, count);
        store<Code>(load<Code>(codes, claimant.slot) & (is_full - 1), codes, claimant.slot);
        count += is_full;
      }
      store(count, to), end += sizeof count + count * sizeof(Key);
    });
    codes += code_bytes;
  }
  ++pass.runs, pass.confirmed |= 1u << run;
  return end - draft.data();
}

}  // namespace quorra::estimator::packed::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
