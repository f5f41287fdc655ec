#include "protocol/ledger/revision.h"

#include <algorithm>

namespace quorra::protocol {

std::string Revision::bytes() const { return joined(pieces); }

std::string joined(const std::vector<Piece>& pieces) {
  size_t bytes = 0;
  for (const Piece& piece : pieces) bytes += piece.view().size();
  std::string whole;
  whole.reserve(bytes);
  for (const Piece& piece : pieces) whole += piece.view();
  return whole;
}

std::vector<Piece> cut_into_pieces(std::string_view bytes) {
  std::vector<Piece> pieces;
  for (size_t offset = 0; offset < bytes.size(); offset += kPieceBytes)
    pieces.emplace_back(std::string(bytes.substr(offset, kPieceBytes)));
  return pieces;
}

uint64_t digest_of(const std::vector<Piece>& pieces) {
  uint64_t digest = 0;
  for (const Piece& piece : pieces) digest = checksum(bytes_of(piece.view()), digest);
  return digest;
}

std::vector<Operation> redefine(const Revision& present, uint32_t runs,
                                const std::vector<Piece>& pieces, const Terms& terms) {
  const auto first_new =
      std::ranges::mismatch(pieces, present.pieces, {}, &Piece::view, &Piece::view).in1;
  std::vector<Operation> operations;
  for (auto piece = first_new; piece != pieces.end(); ++piece)
    operations.emplace_back(Draft{static_cast<uint32_t>(piece - first_new), *piece});
  operations.emplace_back(Define{.edits = present.number,
                                 .runs = runs,
                                 .kept = static_cast<uint32_t>(first_new - pieces.begin()),
                                 .drafted = static_cast<uint32_t>(pieces.end() - first_new),
                                 .digest = digest_of(pieces),
                                 .terms = terms});
  return operations;
}

}  // namespace quorra::protocol
