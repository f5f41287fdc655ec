// How a value becomes a Snapshot, and back. It is the usual encoding, with maps and sets as
// vectors. But a Piece takes no room in it: the snapshot shares those, and the encoding is its last
// piece.
#pragma once

#include <span>

#include "protocol/ledger/revision.h"

namespace quorra::protocol {

class SnapshotWriter {
 public:
  // `head` names the ledger that they are from.
  static Snapshot of(const Head& head, const auto&... values) {
    SnapshotWriter writer;
    (writer.put(values), ...);
    writer.pieces_.emplace_back(std::string(text_of(writer.bytes_)));
    const uint64_t digest = digest_of(writer.pieces_) ^ head.hash;
    return {digest, std::move(writer.pieces_)};
  }

 private:
  template <class T>
  void put(const T& value) {
    if constexpr (std::is_same_v<T, Piece>) {
      pieces_.push_back(value);
    } else if constexpr (Scalar<T> || std::is_same_v<T, std::string>) {
      Encoder(bytes_).put(value);
    } else if constexpr (Tied<T>) {
      value.with_fields([this](const auto&... members) { (this->put(members), ...); });
    } else if constexpr (requires { value.second; }) {
      put(value.first);
      put(value.second);
    } else {
      put(static_cast<uint32_t>(value.size()));
      for (const typename T::value_type& item : value) put(item);
    }
  }

  std::vector<Piece> pieces_;
  Bytes bytes_;
};

class SnapshotReader {
 public:
  // Throws CorruptData unless the snapshot is sound, and is of the ledger that `head` names.
  static void read(const Snapshot& snapshot, const Head& head, auto&... values) {
    if (snapshot.pieces.empty() || snapshot.digest != (digest_of(snapshot.pieces) ^ head.hash))
      throw CorruptData("a snapshot of the ledger fails its checksum");
    SnapshotReader reader(snapshot.pieces);
    (reader.get(values), ...);
    if (!reader.pieces_.empty() || !reader.decoder_.rest().empty())
      throw CorruptData("a snapshot of the ledger has too much in it");
  }

 private:
  explicit SnapshotReader(std::span<const Piece> pieces)
      : pieces_(pieces.first(pieces.size() - 1)), decoder_(bytes_of(pieces.back().view())) {}

  template <class T>
  T next() {
    T value{};
    get(value);
    return value;
  }

  template <class T>
  void get(T& value) {
    if constexpr (std::is_same_v<T, Piece>) {
      if (pieces_.empty()) throw CorruptData("a snapshot of the ledger lacks a piece");
      value = std::exchange(pieces_, pieces_.subspan(1)).front();
    } else if constexpr (Scalar<T> || std::is_same_v<T, std::string>) {
      decoder_.get(value);
    } else if constexpr (Tied<T>) {
      value.with_fields([this](auto&... members) { (this->get(members), ...); });
    } else {
      value.clear();
      for (auto left = next<uint32_t>(); left > 0; --left) {
        if constexpr (requires { typename T::mapped_type; }) {
          get(value[next<typename T::key_type>()]);
        } else {
          value.insert(value.end(), next<typename T::value_type>());
        }
      }
    }
  }

  std::span<const Piece> pieces_;
  Decoder decoder_;
};

}  // namespace quorra::protocol
