// The study's definition as the ledger has it: bytes, of which it decodes only the times.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "protocol/ledger/entry.h"

namespace quorra::protocol {

constexpr size_t kPieceBytes = 256 << 10;

struct Revision {
  uint32_t number = 0;  // from 1; 0 until a leader has recorded the definition
  uint64_t entry = 0;   // the index of the one that made it
  uint64_t digest = 0;
  Terms terms;
  std::vector<Piece> pieces;
  QUORRA_FIELDS(number, entry, digest, terms, pieces)

  std::string bytes() const;
};

std::vector<Piece> cut_into_pieces(std::string_view bytes);
std::string joined(const std::vector<Piece>& pieces);
uint64_t digest_of(const std::vector<Piece>& pieces);

// The operations that put `pieces` in the place of `present`, in a study of `runs` runs. They
// repeat none of the pieces that both begin with. Submit them together.
std::vector<Operation> redefine(const Revision& present, uint32_t runs,
                                const std::vector<Piece>& pieces, const Terms& terms);

}  // namespace quorra::protocol
